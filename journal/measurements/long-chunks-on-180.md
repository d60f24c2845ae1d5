# Long chunks and quorum reads on 180 machines

## The questions

They were written before the run. [The run before](faults-on-180.md) spoiled its faults, and had neither long chunks nor quorum reads.

1. Do long chunks shorten the ten years, by the command and from Python, and is their answer exact?
2. What is the mix's p99 on warm nodes, after a node dies, and after a site and two nodes do?
3. What is it in the second minute after all restart, and does any job fail?
