# Two lapses of determinism in the simulation

The test that plays twelve seeds forwards in one JVM and backwards in another had failed twice, on changes that never landed. It
compared two hashes and said nothing else, and neither the changes nor the seeds were kept.

## The cause

We played seeds 1 to 200 both ways at `42d8abd`. **Six differed**: 19, 69, 127, 133, 173 and 183.

Each set of vector kernels counts its uses in a static field, and at the 5,000th starts a thread to rehearse. In the simulation that
thread joins whichever schedule happens to be playing. It takes a thread's number, on which all later delays depend. So a schedule
depended on how many had been played before it.

- With `-Dtrixel.vectors=never` and no other change, all 200 were the same both ways.
- Each of the six then equalled one of its two earlier runs, but for seed 69, which had been hit in both.
- A trace shows it: `b4 starts thread 659 <- Kernels.java:65`.

The first such thread came in the 18th or 19th schedule of a JVM, and the test plays twelve. A change that calls one kernel about
1.6 times as often would bring it inside. **That this caused the two failures is inferred**: it is the only lapse that we could find.

## What else was tried

With the kernels held, the same 200 seeds gave the same hashes:

| in a JVM with | to find |
|---|---|
| Random identity hashes, 64 processors, a Turkish locale, another time zone, and the seeds shuffled | tables ordered by identity, static caches, the order of class initialisation |
| One core of a machine at a load of 70, a young generation of 4 MB, soft references cleared at once, and only the first compiler | the collector, the JIT, the JVM's own threads |

So our first guesses were wrong: the soft values in `Memo` and `JoinMaps`, and the salt of `Set.of`, change no trace today.

## Decision

| option | verdict |
|---|---|
| A new JVM or class loader for each schedule | Ends all static state, but no schedule would run warm: the first twelve of a JVM take 3 s of processor each, later ones 1 s. |
| Play more seeds twice | Finds more, and mends nothing. `-Dtwice` does it on demand. |
| **Close each source in the simulated JVM, and have the test explain a lapse** | Chosen. New code cannot reopen those sources. |

| source | now |
|---|---|
| The kernels' switch-over | Off. The vector loops have tests of their own, and could never be loaded here. |
| Identity hashes, also inside enums and protobuf messages | All equal (`-XX:hashCode=2`). |
| The order of `Set.of` and `Map.of` | Its salt comes from the virtual clock. |
| `ThreadLocalRandom`, `Instant.now`, and references such as `System::nanoTime` | Rewritten. |
| `ForkJoinTask.fork`, which large pieces would reach | Runs on the spot. |
| `availableProcessors` in a constant | Fixed. It had been the first schedule's figure. |

`probe/OutsideInputs` takes each of these and must be repeatable. Both runs of the test are now traced, the second in a cramped JVM, and a
failure prints the first event that differs and the code behind it; `probe/StaticState` plants a lapse to show that. Tracing makes twelve
seeds cost 58 s of processor instead of 39 s.

## Limits

- A static field that decides when a thread starts or waits can still break determinism, and twelve seeds may miss it.
- `new Random()`, `Math.random` and `SecureRandom` are not rewritten.
- A simulated thread could meet one of the JDK's monitors held by one of the JVM's own threads. That fails the schedule with "woke a
  thread from outside the simulation". We never saw it.
- Code that wrongly depends on a table's order is now repeatable here, so this test no longer exposes it.

## A third lapse: the soft cache of headers

When [the parent budget](../decisions/parent-budget.md) made `KnownPieces` soft, the determinism test failed on seed 10, and later on 11. A miss reads the disk again, so the collector
decided when a rotten piece was noticed. That is no fault in a node, and the simulation now holds that one cache strongly. We first did so for all soft caches, but a second reader
found that less strict, since the test clears the others on purpose.
