"""`kestrel verify` for a committed job: the checks of `kestrel.verify`, run where the files lie."""
