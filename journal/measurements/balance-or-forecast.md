# Whose bytes were those: `balance`'s, or the forecast's error?

**The problem.** On 400 separate machines the forecast was 1.71, and the job came to 1.98 without its losses. That left no room for a helper. We supposed that [`balance`](../designs/balance.md) had spent the 0.27,
because with one node on each host it must even out single regions. If so, a cheaper way to even them out would win it all back.

**The answer.** It would not. **About 0.05 is `balance`'s, and about 0.22 is the forecast's error.** We think 0.03 to 0.10 is the range for the first. It is an estimate:
the report does not say what the cheapest rules would have sent, and the full load was not run again.

## The report, by kind

The real figures are less an estimate of what the losses repeated.

| | Forecast | Real | Over |
|---|---|---|---|
| Routed points, and the id check | 0.779 | 0.775 | −0.004 |
| `support` | 0.386 | 0.527 | 0.141 |
| `survivors`, `refinements`, `estimates`, `requests` | 0.132 | 0.176 | 0.044 |
| `details` | 0.278 | 0.335 | 0.057 |
| `answers` | 0.120 | 0.138 | 0.018 |
| Scores, `owners` and profiles | 0.016 | 0.030 | 0.014 |
| Sketches for each point | 3.43 | 4.49 | 31% |

## With each border's cheapest rule

[A throwaway switch](balance-or-forecast.patch) has `balance` treat each region as a machine, and count the sketches of its own rules and of the cheapest. The data is 16M points of four neighbouring trades of `ledger`,
as dense as at the full load. Each row is four paces: the model's own, and three with searches up to a quarter off it.

| Regions | To a host | More sketches than the cheapest rules | The busiest host over the mean: cheapest; chosen |
|---|---|---|---|
| 32 | 1 | 6.6 to 9.0% | 1.43 to 1.55; 1.17 to 1.21 |
| 128 | 1 | **8.6 to 10.1%** | 1.85 to 2.14; 1.54 to 1.76 |
| 32 | 4 | 2.8 to 4.6% | 1.19 to 1.25; 1.04 to 1.05 |
| 128 | 4 | 3.3 to 4.3% | 1.33 to 1.45; 1.11 to 1.23 |

The second row is most like the real run, whose busiest machine was left at 1.6.

The extra sketches lie far from the border, and few go further. One pair of whole jobs, on 2.4M of those points in 24 regions, gave the same digest and these bytes:

| | Sketches a point | `support` | `refinements` | `estimates` | `details` | `answers` | Replication |
|---|---|---|---|---|---|---|---|
| Cheapest | 2.62 | 0.308 | 0.115 | 0.026 | 0.318 | 0.113 | 1.586 |
| Chosen | 2.76 | 0.320 | 0.118 | 0.026 | 0.321 | 0.111 | 1.602 |

At those rates and the full load's bytes, each 10% of sketches costs 0.046. So 7% is 0.03, and 10% is 0.05.

## A check from the other reports

At the full load on hosts of five, where `balance` has little to do, two seeds sent 8% and 4% more sketches than forecast. If the forecast was as good here, `balance` added up to 27%, or 0.10. That is our upper end.

But `answers` hardly depend on the rules, and they too were 15% over the forecast. For each byte of them, this run sent as many sketches as those two, to within 3%. Its forecast had 12 to 16% fewer than theirs.
So this seed's forecast was low, more than its rules were dear. We did not find why. [The forecast](../designs/forecast.md#with-many-regions) is known to be short by 10 to 17% of sketches in 400 regions.

## What follows

- With the cheapest rules this job would still come to about 1.93, and by `balance`'s own model its busiest region would take about a fifth longer. Room for helpers must come from the exchange itself.
- A plan that trusts its forecast keeps room that is not there.
- A report that had the cheapest rules' count of sketches would settle this on the next large run. `balance` already adds it up.
