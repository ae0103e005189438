"""Generators of made-up data, for the demo, tests and benchmarks."""
