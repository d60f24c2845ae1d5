# Why a node of a large site does half as much

## The questions

They were written before the run. [The run before](a-thousand-machines.md) had 492 machines and the job path of 0.3.0, and did not time its hosts. One machine holds 54 real nodes at most.

1. With a day of data for each node, what share of its work among 57 does a node do among 987, or as many as can be had?
2. How much of the loss is the hosts'? Every machine times a fixed loop, and reports what its host and its tunnels take.
3. Do the table of health and the timer stay calm in a site of hundreds?
4. Does any job or ingest fail when a tenth of one site is killed under the mix?

## The runs

**No more than 500 machines could be had,** so the large run had 492 nodes and six drivers, and the small one 57 and three, one after the other. Both ran commit `2dd909028`, [as before](a-thousand-machines.md#the-machines):
one core and 4 GiB a node, sites 40, 80 and 120 ms apart, and a day of rain for each node. The mix began straight after the load. Each figure is one run.
The reference checked three jobs of the small run, and every job's cells were counted there. **In the large run those checks had not ended when the machines were given back.**

| minute of the mix | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8, after the kill |
|---|---|---|---|---|---|---|---|---|
| 57: large jobs, million cells/s a core | 315 | 775 | 958 | 992 | 1,005 | 1,077 | 1,078 | |
| 492 | 143 | 266 | 314 | 338 | 349 | 443 | 422 | |
| 57: small jobs' p50; p99, s | 0.46; 8.7 | 0.31; 1.6 | 0.30; 0.9 | 0.29; 1.1 | 0.29; 1.2 | 0.28; 1.2 | 0.27; 0.9 | 0.29; 1.0 |
| 492 | 0.85; 13 | 0.43; 4.3 | 0.40; 4.3 | 0.42; 4.4 | 0.48; 3.9 | 0.36; 3.6 | 0.40; 5.0 | 0.50; 6.8 |

A rate counts only the jobs that ended before the mix did, so the last minutes have none. **A node among 492 does 0.35 to 0.41 of what it does among 57.**

## Where the rest goes

| in 30 s of minute 5 | 57 | 492 | ratio |
|---|---|---|---|
| The fixed loop, ms of processor: the median (the least to the most) | 21.8 (17 to 35) | 34.9 (26 to 48) | 0.62 |
| A node's large scans, s | 13.3 | 9.2 | 0.70 |
| Its calls: virtual threads and sockets | 6.1 | 5.4 | |
| Its compilers | 2.0 | 1.6 | |
| The machine's kernel and tunnel; taken by its host | 3.8; 2.2 | 4.3; 1.6 | |
| Idle | 0.2 | 6.0 | |

The ratio of 0.35 in that minute has three factors.

1. **0.62 is the hosts'.** The same loop takes 1.6 times as long among 492, whose machines probably share cores with each other. Some of them also lacked AVX-512. Without this factor the ratio is 0.56 to 0.66, against a target of 0.85.
2. **0.70 is idling, and ours.** See below.
3. **0.80 is left,** in the cells that a second of scanning yields. A call brings a node one tile where it brought seven, and narrower vectors may have a part.

## One node in eighty overloads itself

About six nodes stayed overloaded for four to five minutes, and every large chunk has a tile on one of them. Each was a coordinator or a merger with many chunks in flight, at about 120 open calls a chunk.
One that we profiled scanned for 0.3 s of 30. Three fifths of its samples were virtual threads, nearly all of them waking to look at a call, listing the tiles that were still lacking, or choosing a hedge.

Its own lateness then timed its pings out, so it took 300 to 500 healthy nodes for dead. It forwarded its calls through others, opened 253 channels in 50 s, pulled chunks to itself, and fell behind the catalog's log.
It did not call itself slow, since it judged that by its scans. The small run had no such node: there a chunk has 19 calls.

**Two of 35,600 jobs and ingests failed, both with a clear error, and both at such a node.** They had been stuck for minutes, and ended within 31 s of the kill of 16 of one site's 164 nodes, a voter among them.
Nothing that began after the kill failed. In the 30 s after it the small jobs' p99 was 7.1 s. Ingests waited behind each other, for up to four minutes.

## The second run on 492

Its question was written first: with [fewer calls, and a merger that does not multiply them](../decisions/long-chunks.md), does any node still overload itself, and do the others still idle?

It ran commit `1ad5a4846`, which has [quorum reads](../decisions/quorum-reads.md) too, on other machines that were as slow: the fixed loop took 34.3 ms (23 to 50). The steps were the same. No gain here is that of one change alone.

| minute of the mix | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8, after the kill |
|---|---|---|---|---|---|---|---|---|
| Large jobs, million cells/s a core | 170 | 331 | 378 | 371 | 376 | 411 | 431 | 384 |
| Small jobs' p50; p99, s | 0.86; 14 | 0.40; 3.6 | 0.33; 2.7 | 0.34; 3.1 | 0.31; 3.1 | 0.28; 2.9 | 0.26; 2.6 | 0.30; 3.3 |
| The median ingest, s | 35 | 36 | 20 | 6.6 | 7.6 | 7.1 | 7.7 | 20 |
| The same in the first run | 75 | 128 | 175 | 212 | 202 | 193 | 155 | 118 |

**No job or ingest failed, of 32,000,** though a tenth of a site was killed again. Two of the six drivers had ended their checks when the machines were given back: 10,650 jobs' cells were counted, two jobs were compared with the reference, and none was wrong.

- **The tail and the ingests gained, and the warm rate did not.** It is 0.40 of the small run's, or 0.63 without the hosts' share. The small run was not repeated with this build.
- **A second of scanning yields a third more cells,** which fits the longer chunks. But a node now scans for 7.4 s of 30, and idles for 8.5.
- **One node drowned, where six had,** and two more began to. That one, `a-76`, fell behind in the first half minute of the *load*, as a relay of ingests, and never recovered. Its host took a fifth of its time, and it had 1,900 sockets.
  The load took 394 s for 250, and its site's rate stayed at 335 where the others reached 470. So the bounds on mergers do not cover the whole kind.

**What is left.** A chunk ends with its slowest holder, and these hosts differ twofold, so the quick nodes wait. The window of chunks shrank as they grew longer, which may have added to that: try a wider one first.
Then bound a node's open calls of all kinds, and have a drowned node say so, so that its tiles go to their other holders.
