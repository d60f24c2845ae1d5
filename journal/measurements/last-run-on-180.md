# The release on 180 machines

## The questions

They were written before the run. None shows on one machine.

1. With the faster scan, do the ten years take 15 s? Is Python now within 1.5 times the command?
2. Does the new placement of a split's children meet the target for skew, as its model says?
3. Do the changes made for [500 machines](a-thousand-machines.md) cost the mix anything here?
4. What do a site's users feel when it and two more voters are destroyed, and they move to other sites?
