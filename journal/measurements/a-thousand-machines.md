# A thousand machines

## The questions

They were written before the run. One machine holds 54 real nodes at most, and the simulation counts calls but not what they cost.

1. Are 987 real nodes founded, and how soon? 999 stand-ins are, but only on a quiet machine.
2. Does an idle node still use under 3% of a core?
3. With a day of data for each node, and the mix scaled by the cores, does each node do 80% of what it does among 57, and is the small jobs' p99 under 1 s?
4. What do jobs and ingests feel when a tenth of one site is killed?

The 60 machines go first. They give the figure to compare with, and try the scripts at a fifteenth of the cost.
