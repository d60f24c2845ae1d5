# A node was sent the same pages twice

`test_a_node_reads_a_mask_only_once` failed once in CI: a mask moved 2.15 times, where two of five nodes lack each tile.

## How it was found

A scratch build hedged every scan of a small job at once, with no budget. Five new masks were then joined on one federation, each three times.

| times that the mask moved, less the running values | first job | second |
|---|---|---|
| The three faults below | 2.05, 2.58, 2.33, 2.23, 2.91 | 0, **1.07**, 0, 0, 0 |
| Fixed | 2.00 in all five | 0 in all five |

The shares of the three were not measured apart.

1. **A scan that lost to a hedge was interrupted, and its fetch with it.** The source had sent up to a megabyte, which was counted and then dropped. That is new with [the timer](../decisions/no-tally-on-the-path.md).
2. A fetch that had waited for its turn looked again only for its first page, and asked for all the others.
3. A piece's first page, and the starts of small pieces, were fetched out of turn.

A wrong guess was the copying of partners for long tiles. This test has base tiles.

## The fix

`SingleFlight` replaces the 64 striped semaphores. A fetch has a thread of its own, and goes on for up to 20 s without its scan.

- The loser could have waited for its fetch instead. But a merger waits for a loser on its own node, so a frozen source would have held up the job.
- With stripes, a fetch that is left at a frozen source would block one piece in 64. So each piece has its own turn.

## The same kind

A count that both attempts add to is right only if it is a cost.

- **`cells_reused` could exceed `cells_scanned`,** since each holder counted its own. It now travels in the answer, and the merger counts it if it uses that. A chunk that is merged twice still counts twice.
- `bytes_read` and `within_site` are costs, and rightly count both. A test that bounds them must leave the tile one holder, or allow for two.

[The changed tests](../decisions/changed-tests-since-a0abe263.md#for-hedges-and-verdicts) has the rest.
