# B137: running totals without any bounds pass for sums over each step (open)

**How it shows.** A file has sums at 6, 12 and 18 hours, each from hour 0, and no bounds on its times or lead times. It is taken, and a sum over time counts the first six hours three times.

**Found by** an independent tester of [B134's fix](b134-more-bounds-on-lead-times.md).

**Why no rule can help.** Steady rain of 1 mm in each six hours gives the running totals 1, 2, 3. Rain of 1, 2 and then 3 mm gives a sound file of sums over each step, with the same bytes.
So the values cannot tell either. To refuse both would refuse sound series of rainfall without bounds, and no option says how long their steps are.
cfgrib's files are refused so, since their mark shows that the intervals were dropped. No code was tried.

**What is promised.** A file with another length of accumulation than the dataset's is refused; these files state none. Each cell is stored as the file gives it.
[The guide](../../docs/guide/datasets.md) said without condition that running totals are refused, and now gives the condition.

A stored reading closed it later.
