# The search was wrong, or hung, in a process that flushed subnormals to zero

**Found by** testers of `ba6d3ef2`.

**How it showed.** After `torch.set_flush_denormal(True)`, or beside a library built with `-ffast-math`, `knn` lost nearest neighbours, and `within(radius=0)` never returned.

**Cause.** Every margin is proved for IEEE arithmetic that rounds to nearest. Threads inherit their maker's floating-point state, and nothing set it.

**Fix.** The bindings set the C library's default state around all work without the GIL, and around each start of a pool or a store, whose threads inherit it. Each function of Python's API that computes does the same, as do the command and the workers' methods. The caller's state comes back afterwards. That also undoes another direction of rounding.

**What failed.** The first decorator had Rust call the Python function. That puts a frame of Rust under every call, through which CPython unwinds a daemon thread at exit. It was dropped before it ran.

**Test.** `tests/local/test_float_state.py`.

**Cost.** Three calls of the C library for each call, of about 0.1 µs each.
