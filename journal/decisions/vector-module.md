# Loading the Vector API

## The problem

The Vector API is an incubating module, which the JVM leaves out unless it is told `--add-modules jdk.incubator.vector`. `VectorModule` instead
loads it on first use through `jdk.internal.module.Modules.loadModule`, [as it has since the dense scan](dense-scan.md#the-vector-api). That is an internal of the JDK,
which any release may drop, and the fall back to scalar loops was nearly silent. We looked for a supported way, on Temurin 25.0.3.

## The options

A small loop over 2,048 ints shows whether the JIT replaces the API by instructions: if so it allocates nothing. Its times are single runs on a busy machine.

| option | supported | what happens | the loop |
|---|---|---|---|
| **`Modules.loadModule`, with `--add-exports`** | no | The AOT cache is whole, with linked classes. | 0 bytes, 90 ns |
| `--add-modules` at a node's start, with today's cache | yes | The JVM refuses the cache, and starts with none. It prints a warning. | 0 bytes, 82 ns |
| `--add-modules` in the training run and at the start alike | yes | The cache is used, but holds no linked classes: 109 MB instead of 139. It prints the warning. | Not run again |
| That, with `-XX:-AOTClassLinking` | yes | The same cache, so we did not time it. | |
| A child `ModuleLayer` | yes | `IllegalAccessError`: `java.base` exports `jdk.internal.vm.vector` only to a module of the boot layer. A layer may not use the boot or the platform loader. | Does not load |
| `Add-Modules` in the jar's manifest | | There is no such attribute. An argument file or `JDK_JAVA_OPTIONS` is only another way to write the command line. | Does not load |
| An image from `jlink` that has the module | yes | An incubating module is still no root, so it needs `--add-modules` again. | Does not load |
| The module's classes on the class path, or on the boot class path | no | With five `--add-exports` of internals it runs, but is not compiled to vector instructions. | 36,960 bytes; 7,500 and 15,900 ns |

Linked classes need the archived boot layer, and `ModuleBootstrap` does not archive one that has an incubating module. No flag changes that. A named module of our own that
`requires` the API would put it in the boot layer too, so we did not try one.

## What a start costs

Processor seconds of a node, from `/proc`, when `cluster up` returns; the mean of the federation's nodes. Each federation had a virtual machine of four cores
to itself, and the options took turns. The code is that of `bae38459`.

| each run | the internal | `--add-modules` in training and at the start | only at the start |
|---|---|---|---|
| 3 nodes, processor seconds each | 3.3, 3.5, 3.8, 3.8, 3.0 | 6.2, 6.7, 6.4, 6.6, 5.8 | 9.0, 10.0, 10.8, 10.1, 9.3 |
| 3 nodes, seconds until up | 9.2, 6.4, 9.9, 7.4, 9.3 | 7.9, 7.3, 14.0, 7.7, 7.9 | 10.5, 11.3, 11.6, 12.7, 12.0 |
| 15 nodes, processor seconds each | 9.0, 7.9, 9.7 | 15.5, 11.2, 13.1 | not run |
| 15 nodes, seconds until up | 46, 35, 46 | 73, 50, 57 | not run |

## The choice

**We kept the internal.** The best supported option costs every node about 3 processor seconds at each start, which is 80% more. Three nodes with a core each
hardly notice, but fifteen on four cores take a quarter to a half longer, and that case [is near a cliff](../measurements/node-start.md). Clients would also lose the vector loops or their own linked classes.

A node can do without the internal, and its loss can no longer go unseen:

- An operator who wants no internal can give a node `JDK_JAVA_OPTIONS=--add-modules=jdk.incubator.vector`. `VectorModule` then finds the module and calls nothing. The start costs as in the last column.
- A node logs once when vector loops first take over, and once, with the reason, if some cannot. `status` shows each node's state (`vector_loops`, with `--json`).
- `VectorTakeOverTest` starts a JVM with a node's options and waits until every set of vector loops has taken over, which takes about 3 s. It is skipped on a processor that does not suit them.
- `JvmOptionsTest` checks that each `dontinline` and `CompileThresholdScaling` pattern matches a method.

## A deadlock that could not quite happen

Error Prone warned that each class of scalar loops names its vector subclass in a static initialiser. Normally that is only a lambda, which runs later. But with
`-Dtrixel.vectors=always` or `either`, `VectorKernels` called it at once, so the superclass's initialiser waited for the subclass's. A second thread that began with the subclass would have
deadlocked with it. Only tests name those subclasses directly, so no node could. Forced loops are now made at their first use.

## Left to do

When the Vector API leaves incubation, delete `VectorModule`'s call and the `--add-exports` in `scripts/jvm.options` and the POMs. At each new JDK, see whether a boot layer with an incubating module can be archived.
