"""The promise check: clients, faults and a checker that know Kestrel only by its commands.

docs/promises.md says what is promised and how each promise is checked here.
"""
