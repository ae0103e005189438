# Past 1,536 regions, most got no points

**How it showed.** Of 1,600 regions on a connected cloud, 1,560 were empty.

**Cause.** Such a cloud is cut in two levels. A part of the first level counted as a finished region if it was near its own target and fitted memory, though that target was forty regions.

**Fix.** A part is finished only if its load is about one region's. Two levels also send far more, since all the borders between two parts share one plane. So large regions get one diagram up to 4,096 parts.
These are forecasts for `ledger` at 1.2 billion points in 2,000 regions:

| Parts in the first level | 44 | 8 | 2 | One diagram |
|---|---|---|---|---|
| Sketches a point | 23.5 | 19.9 | 15.8 | 10.6 |
| `plan`, CPU seconds | 8 | 9 | 14 | 20 |

**Test.** `a_cloud_of_more_regions_than_one_diagram_has_parts_fills_them_all`.
