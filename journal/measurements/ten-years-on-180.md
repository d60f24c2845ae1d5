# Ten years on 180 machines

## The questions

They were written before the run. One machine of 32 cores cannot answer them, since 180 nodes would share its cores, its disk and its memory.

1. Do three atomic ingests, one from each site, load ten years of rain and its mask in 20 minutes over links of 1 Gbit/s? If not, is the limit
   the client, the lanes, the links or the catalog?
2. Does the main job on all of it, with cold page caches, end in 15 s? If not, which of disk, processor, links and client is the limit?
3. Does a point's ten years take under 1 s, cold?
4. Does the mix, begun straight after a restart, give a small-job p99 under 1 s and 12,000 large jobs an hour, with no failure?
5. What do founding and an idle node cost at this size?

[The steps](../../testing/bench/many-machines.md) are scripted.
