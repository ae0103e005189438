"""`kestrel verify`: checks a result against its input with NumPy, PyArrow and xxhash alone.

Nothing here may call the engine's readers, kernels or digests: a bug in those must not hide itself.
"""
