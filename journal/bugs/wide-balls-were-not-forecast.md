# Undisturbed jobs on spoilt data ended far over their forecast

**Found by** an independent check of the limit on replication.

**How it showed.** With default options and no fault, 5% of wild features took a job to 3.0, where about 1.0 was forecast. With -999 for missing values a job ended at 2.02, for 1.4.

**Cause.** There were four.

- A probe lists about 6k points. All of a cluster can be about equally far from an outlier, so its ball holds thousands more. It goes whole to each of their regions, and each tells k, often twice for ties. The forecast counted only the listed points.
- The scan clamps coordinates at 2⁴⁰ typical distances, so a wild probe seemed to have near neighbours.
- Points that are one in 300 can cause a quarter of the bytes, and 256 random probes often hold none.
- The plan kept room for one standard error, where no room for a host covered more.

**Fix.** The sample tells what lies beyond a list, a clamped probe's list is dropped, further probes come from the rows of low contrast, and the plan keeps room for the worst measured error. [The design](../designs/forecast-on-spoilt-data.md) has the details, and [the sweep](../measurements/forecast-sweep.md) the result.

**What did not work.** Counting every pair of a wide ball at its own end put a lattice at 2.77, for a true 1.65: there the ties are mutual. Only a probe whose radius is long for its border now pays for all.

**Test.** `test_a_job_on_spoilt_data_ends_near_its_forecast` in `tests/local/test_forecast.py`. Its five jobs ended at 1.27 to 2.39 times their forecasts before.

**Cost.** Spoilt data gets fewer regions, and at times only one. The scan has up to 128 more probes. The survey's scratch file has two more fields.
