"""`kestrel verify`: checks a result against its input with NumPy and PyArrow alone.

Nothing here may call the engine's readers, kernels or digests: a bug in those must not hide itself.
"""
