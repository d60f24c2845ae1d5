# Why a node of a large site does half as much

## The questions

They were written before the run. [The run before](a-thousand-machines.md) had 492 machines and the job path of 0.3.0, and did not time its hosts. One machine holds 54 real nodes at most.

1. With a day of data for each node, what share of its work among 57 does a node do among 987, or as many as can be had?
2. How much of the loss is the hosts'? Every machine times a fixed loop, and reports what its host and its tunnels take.
3. Do the table of health and the timer stay calm in a site of hundreds?
4. Does any job or ingest fail when a tenth of one site is killed under the mix?
