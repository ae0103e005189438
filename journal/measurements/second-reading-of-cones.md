# A second reading of the cones, and two digests of one seed

**The problem.** A job of 300M `ledger` points with seed 3108 had the digest `2db1feb9…` in the runs of [scouts](../designs/scouts.md), and `32761032…` on `b0130cb`. The exchange and the search had changed in between.

## The inputs differed

The generator multiplies matrices with OpenBLAS. Its AVX-512 and AVX2 kernels give other last bits in every row, and the second also depends on the number of threads.
Each report has the greatest k-distance in the bot. We made that point and its neighbours again under each kernel, and measured it with NumPy alone.

| `OPENBLAS_CORETYPE` | NumPy | The report that has this figure |
|---|---|---|
| `SkylakeX` | 0.002027293 | All three earlier jobs |
| `Haswell` | 0.002027435 | That of `b0130cb` |

So the digests had to differ. That does not show that either is right: no job of this size was run by both commits on one input.
The two full loads in `runs/1200m-400-machines*.json.xz` differ in the same figure.

## What was read

| Change | Verdict |
|---|---|
| [Cones](../designs/cones.md), `43822fb` | Sound, and the code keeps C1 to C4. Without a plane, a gap is positive only if the receiver sends every point in reach. A strip omits only points that are truly too deep. Every refinement replaces the told error. |
| Trees and shared guesses, `301c516` | Sound. Both ends guess from the same levels, refined errors and radii. A redone `measure` must now repeat its levels exactly, as the tests of redos and kernels require. |
| Pieces and corners, `15cced0` | Sound. They choose only an order and a grid. |
| Light copies, `3a73c22` | Sound. The error is measured from what the reader decodes. |
| A walk's bounds, `0e5bd88` | Sound. Faces are dropped only after the survivors are listed. |
| Closing stages, `113a407` | Sound. A list is measured again whenever a rival rounds as one of its distances does. |
| `crates/search`, from `cd68bf7` to `0b9ff19` | Sound. Both sides of the sieve use one stretch. An omitted point that passes the screen is masked when it is measured, so it never counts towards a cap. |

## What was run

No result differed. The first three rows were compared with one region on `cd68bf7`. All but the last were run with AVX-512 and AVX2, and with and without scouts, though not in every combination.

| Input | Jobs |
|---|---|
| 4M of `ledger`, in 99 and 400 regions | 2 |
| 2.5M at the density of 1.2 billion, in 6, 28 and 99 regions of up to 16 parts | 3 |
| Sheets of about 100,000 points in 8 to 40 dimensions, with ties, groups and extreme scales | 166 |
| Groups, strays and lattices aimed at the bounds, against one region and brute force | 507, with 15M rows |
| `any_rule.rs`, from seed 70,000 | 3,000 |

## The changed fault tests

| Test | Verdict |
|---|---|
| The planted `founded-again` | **Broken since `2a78ebd`, and mended.** It used a module's old name, so it planted a crash. The test that each patch fits now looks for undefined names. Seeds 2008 and 2010 catch the mended bug, as a cluster that does not recover. |
| `test_head_loss.py` | **Weaker, and tightened.** It compared written indexes with the points, so 70% of them sufficed. It now wants 95%. Its other changes are stricter. |
| The planted `early-acknowledgement` and `unchecked-ingest-holders` | The same bugs as in `08b52fe`. |
| `e6ee8d6` | Stricter than its parent. With whole copies, the limits are those of `08b52fe`. |
| The simulation, and `test_setbacks.py` | As strict. The recorded loss is measured to the end of its rebuild, and is still 507 s. |
