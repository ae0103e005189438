# Where the time goes

## With the sweep in `match`

**The question.** The sweep gained 1.8 times on dense borders and nothing on sparse ones, and only the full load has 272 borders for each region. What does it gain there?
And what do the machines do while they are not in a task? No run has had the kernel's own counts beside its report. Six machines try the scripts first.
