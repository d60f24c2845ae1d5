# The new job path on 180 machines

## The questions

They were written before the run. [The run before](where-the-time-goes.md) had none of the new job path, and no faults. Local nodes share their processors, so they cannot answer these.

1. Do combiners spread a mean map over all sites, and do the smaller results shorten the ten years, by the command and from Python?
2. Does the table of health stay calm among sixty unequal machines a site, and does the timer shorten the mix's p99?
3. What is that p99 after a node dies, after a site and two nodes do, and after all restart? Where does its time go?
4. How uneven is the work under skew?
