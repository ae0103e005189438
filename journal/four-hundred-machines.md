# The full load on 400 separate machines, with scouts

**The question,** written before any machine was borrowed. 100 machines exchange 1.4 when calm, so they have room that the full load lacks, and the replay has the regions of an older plan.
What does the full load exchange with today's plan and sides, how even are its regions, and what do its barriers and one loss cost? Only the full load has those borders.

**The second question,** for 100 machines. With a limit that leaves as little room as the full load's, does a job keep it, and what does a rack cost when its machines really vanish with their disks?
