# What waits on 180 machines

## The questions

They were written before the run. [The run before](ten-years-on-180.md) left them, and none of them shows with 54 nodes on one machine.

1. Do three atomic ingests at once, with as many lanes as a site has nodes, load the ten years in 20 minutes?
2. The main job takes 30 s while nothing is saturated, and retries 1,180 tasks. Why are they retried, and what does a chunk wait for?
3. Do the long series alone spoil the mix, and is it their reads or their processor time?
4. What do idle nodes wait for, minutes after all were restarted?
