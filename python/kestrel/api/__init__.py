"""The Python API. Import its names from `kestrel` itself."""
