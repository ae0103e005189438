# Full runs of CI, as teams and groups came in

| Commit | Seconds | Failures | Cause |
|---|---|---|---|
| 4df6be0d | 3,477, beside other work | The rack's test | It took for granted that the host of Ray's head never wins the first election. It now holds the election once every worker is up. |
| f31a59fb | 2,226 | A planted bug that no longer applied | Groups had moved its lines. |
| | | A result that is mended in a bucket | The planner had begun to fit that job in one segment, and the test needs two files. |
