# Where the main job's time goes on 180 machines

## The questions

They were written before the run. One machine cannot answer them, since it has no cold disks, real links or unequal processors.

1. How far are the ten years from the least time that these machines could need?
2. When have half of the machines, nine in ten and the last finished each phase? Until then, do they compute, read or wait?
3. Are the last ones slower, or do they have more work?
4. The same for the mix, and for the mix at twice its load: what gives way first?
