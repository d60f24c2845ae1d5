# What used up a drain's two seconds

## The problem

With 8 of 15 voters left, `member drain --timeout 2s` twice said that the catalog did not answer, where the test wants "stuck". We changed
the client, and also had the client and the node each reword a catalog timeout as "stuck". The test then passed on a slow catalog too, and
nobody knew whether the catalog had been slow. Our guess was that it had: a bare majority must wait for its slowest voter.

## Measured

We timed each step in that test's federation, with temporary logging, on a shared machine (load 60 to 120 on 32 cores).

| ten nodes and the client had | the client's search for a node | a catalog write, with a bare majority |
|---|---|---|
| four cores | 0.41 to 0.58 s (12 commands) | median 41 ms, at most 75 ms (60 writes) |
| one core, beside 3 or 8 busy loops | 4.0 to 11.6 s (9 commands) | median 182 ms; the worst 1.7 s, the next 0.58 s (23 writes) |

So the search takes over ten times as long as a write. It is the first TLS handshake of a cold JVM. It counted against the timeout, and the node was
then asked to hear from the catalog in what was left: 1 ms.

To see that this alone gives the symptom, we starved only the client, against one idle node whose writes take about 10 ms. With the search counted, 3 of 5
commands said "Most of its voters are down": just those whose search had taken over 2 s. With it not counted, none of 5 did, though three searches
took as long. The two original failures left no timings, so that they had this cause is inferred.

## What we did

- The first try keeps its whole timeout. That change was already made, without a test; `NodesTest` now has one.
- The measurement showed the same cause once more. In 4 of 12 starved commands the cold JVM spent the pings' own 2.5 s, and said that none of the nodes
  answers. A client whose first search fails slowly now searches once more. If all nodes really are frozen, a short timeout ends that much later.
- Both rewordings are gone. A catalog that does not answer is `CATALOG_UNAVAILABLE`, a drain that does not advance is `TOO_FEW_COPIES`, and the
  test asserts the code. Its timeout is unchanged.

A write can still take 2 s on a machine that is starved enough, and the test then rightly fails.
