# An HTTP port that costs nothing until it is used

## The problem

Operators need health checks and metrics from every node, and scientists want results at an address. But a node has one core, and after a power cut 180 of them start at once.
A start already takes [about three processor seconds](../measurements/node-start.md) before any data is read. The test suite starts thousands of nodes, of which a handful are ever asked anything over HTTP.

## How it starts

The node binds the socket, and one virtual thread waits until a connection is pending. Only then is Jetty loaded, and handed the socket. That is socket activation, as systemd does it.
The other choices were to start Jetty with the node, or once the node is ready. The first adds the whole of the first request's cost, below, to every start. The second could never answer `/readyz` with 503.

A JVM loads every class of its ahead-of-time cache as it starts. So the training run decides who pays for the server's classes, and we built all three caches.
Each figure is the median and range of five starts, in turn, of a lone empty node on one core of a busy machine. Times are processor milliseconds.

| | until ready | resident MiB | threads | first request | first scrape |
|---|---|---|---|---|---|
| No port | 2,991 (2,611 to 3,282) | 303.6 | 68 | | |
| A port, not in the training run | 2,938 (2,746 to 3,017) | 308.2 | 69 | 392 | 136 |
| **In it, but with no request** | 2,765 (2,111 to 2,978) | 304.2 | 69 | 428 | 179 |
| In it, with requests | 2,669 (2,317 to 3,113) | 309.3 | 69 | 184 | 146 |

No difference in the time until ready rises above the noise. We kept the third. The fourth saves 0.2 s once, after the start, and makes every node load 4.5 MB more during it.
After the first scrape a node has 74 threads and 45 MiB more. Idle, it used 2.4% of a core with the server running, and 2.4% without a port (one run each, 8 to 20 s after the start).
A scrape has 18 kB, and took 23 ms in a cold JVM, which is under 0.1% of a core at one in 30 s.

A supervisor that polls `/readyz` during the start does make the node pay the 0.4 s before it is ready.

## How it reaches the node

| option | |
|---|---|
| As a gRPC client of its own node | It is the same path by construction. But every byte would be encrypted and decrypted once more on the one core, and a signed address has no token to pass on. Not built. |
| **In the process** (`InProcessCalls`) | It shares the objects of the gRPC port: the authenticator, the disk's fence, the places and pools of admission control, and each route's role, checks and handler. |

The console's calls take the same way, transcoded from protobuf's JSON, so it has no second implementation of anything.

## Metrics

Only calls are counted as they happen. Everything else is read at the scrape, through `MetricSink`, so the node's module and the simulation never see the Prometheus library.
Pings are not counted, so an idle node loads none of it.

A node cannot measure its own lag behind the catalog, since the node that lags most is the one that hears nothing. It reports its index, and a rule compares the nodes.
Compared at one instant, busy nodes would always seem to lag, because they are scraped seconds apart. So the rule compares each with the foremost of a minute ago.
We checked the rules with `promtool`, and four of them on made-up series.

## Which port

A configuration from the release before has no `http_port`, and must not be given one, since that release refuses unknown keys and a node may go back to it.
The port after Raft's is the obvious default, but in an older local cluster it is the next node's main port. So on loopback, or if any member has that number, the default is any free port.
