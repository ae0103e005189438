"""The promise check: clients, faults and a checker that know Kestrel only by its commands.

docs/promises.md says what is promised, and journal/measurements/promises-one-by-one.md how each promise is checked.
"""
