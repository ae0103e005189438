# Queries by sketch

**The problem.** A query that is unlike the points touches up to 253 of 400 regions, and no better radius or bound saves a fifth of that ([the counts](plans-for-queries.md)).
A whole visit takes 112 bytes at 24 dimensions. At the full load the limit leaves about 3,700 bytes for each query, which is 33 visits. Fewer regions keep the limit, but leave most nodes idle, and may not fit their memory.
So visits must become cheap, and not few.

**The choice.** Each part's queries become a segment that sends but is never searched, and go through the main job's `match`, `refine`, `measure`, `shrink`, `complete` and `answer`, with the default rule and exact answers.
The planner takes that exchange by its usual rule, when whole visits would use over 72.5% of the limit, and only if it saves 2 MB.

A prototype made the queries a second segment of each region. That cost the region its cached index, and tied all of a busy region's queries to its owner.
Now only the tasks see segments. The schedule sees stages of parts, which it can give to helpers, and each region has as many as the plan lists for it. A sender's sketches for one region all go to one of its parts.

With `ledger`, in one process. Each pair had the same digest.

| Points, queries, regions | Day | Whole | By sketch | Forecast for that |
|---|---|---|---|---|
| 600,000, 40,000, 60 | Ordinary | 1.77 | 1.00 | 1.00 |
| | Reversed | 4.78 | 1.48 | 1.66, before the last fit |
| 1.5 million, 50,000, 200 | Ordinary | | 1.03 | 1.02 |
| | Reversed | | 1.69 | 1.77 |
| 3 million, 100,000, 15 | Reversed | 1.57 | 0.89 | 0.92 |

Sketches took from a tenth to a half more CPU time. On nine other shapes, with 8 to 128 dimensions and k from 1 to 100, the forecast was within 14%.
Its parts err more than its sum: on noise the first pass is twice its forecast, and the last a third less.

**A wrong guess.** The main job's price for a far point's sketch, 0.7 bytes a coordinate, put the reversed day at 2.02 for a true 1.69. A far query is not alone, and takes about 0.33.

## Why whole visits keep their own stages

The aim was to delete `query-remote` and `query-merge`, and to use `send` and `join` for whole visits. That was not built, so its speed is not known.
`send` holds every visit of a task at once, whereas `query-home` keeps a bit for each. And whole visits are chosen just when the forecast expects few, which is when a wrong forecast would do the most harm.

## What remains

- Make the first pass store each block as it is made. A sender of sketches holds about 75 bytes for each visit, which now rests on the forecast and its margins.
- Then send whole visits by `send` and `join`, and delete `query-remote`, `query-merge` and their messages. Stages and kinds must keep their numbers, which seed the simulation.
- Let the points of a job of queries have segments. Until then, points that need many regions for their memory can pass the limit on a far day, with a warning.
- Run a far day on 400 machines. One region has 66 times the mean of its queries, and each of its helpers must copy its index.
