# Six gateways at each other site

## The problem

Every node connected to every other, with up to five sockets each way between sites. From 18 to 54 nodes a node's cross-site sockets grew from 47 to 128, which leads to 3,000 among 1,000 nodes.
`status` and a tally asked all nodes from one, and 984 first calls took a core over 10 s. Each node pinged every node of a dead site every 2 s.

## Options

| option | verdict |
|---|---|
| Close idle sockets sooner | No bound under load, and each new socket costs three round trips between sites and a handshake. Kept only for the catalog's rare calls to far nodes. |
| Have every caller choose among a few far nodes | A relay or a merger can be chosen, but a holder, a witness or a source of repair cannot. Each new caller would have to remember the rule. |
| A few gateway nodes for a whole site | A one-core node handles about 200 Mbit/s, so they would throttle a load, and take their site's traffic with them when they fail. |
| **Each node has its own six gateways, which forward the other calls** | Chosen. The bound holds whatever a caller does, and every node carries an equal share. |

Only the last was built. Six one-core nodes fill a link of 1 Gbit/s, and a site of up to six nodes behaves as it did. The gateways are spaced evenly through the site's list, so that one rack does not hold them all.
Callers that can choose, as for bulk bytes, take a gateway and pay nothing. A forwarded call costs one more hop within the far site, and a copy of its bytes there.
The addressee answers as if to the first caller, so raw cells still cannot cross, and bytes are counted as crossing. The hop within the site is not counted.

## Surveys

A question for many nodes goes to one gateway at each other site, and down a tree of eight branches. A head that fails, or is silent for a second, is bypassed, and is then asked for its own answer like any other node.
The last hop is the plain call. A first design wrapped it too, which would have hidden the reason why a node with a failed disk is down: such a node answers `Health` and nothing else.

## A dead site

If all six gateways fail, all nodes of their site become suspect. Eight threads take a site's suspects in turn, and pause only after a failure, so a site that returns is cleared at eight nodes a round trip.
The guess is not made for a node's own site, where it would send work to another.

## False suspicions on one-core machines

In four minutes of a load on 180 machines, nodes called others dead 6,341 times, and 2,894 stores were broken off and sent again. The logs showed the accuser at fault: one node would give up on all 59 of its
neighbours within half a second, and the spell lasted 5 to 30 s. Its core was full of compilation and warm-up, and its socket thread, with megabytes to encrypt, got a small share.
Lifeguard's stretch did not apply, since 97% of those pings were given up after the plain 2.5 s: the kernel runs a thread that has slept at once, so timers were on time.

The evidence is now the pings themselves. Three late neighbours at once are more than a promised loss, so the node takes itself for congested, and each ping gets 2.5 s for each late neighbour, up to 20 s.
A late far node has six neighbours pinged, as a control. Any reply from a node restarts its ping's deadline, and a node that says that it is starved gets longer too.
A first version only tripled the deadline, which the length of the spells showed to be too little.

The cost is that a rack that freezes, or a node's own isolation, is known only after up to 20 s. Scans are hedged after 3 s all the same, and stores have their own limits.
This is tested with delayed sockets, and not yet on those machines.

## Results

| | 18 nodes | 54 | 180 | 999 |
|---|---|---|---|---|
| Cross-site sockets of the median node, after jobs and ingests through every node | 76 to 80 | 83 | | |
| Its threads | 102 to 113 | 78 | | |
| Simulated: the most calls by one node for a `status` | 17 | | 10 | 10 |
| Simulated: the most pings of a dead site in a minute | 97 | | 116 | 117 |

The first two rows are single runs, under different loads. In a model of the link, 333 nodes that start together offered 8.8 times its capacity for good, until a site of over 60 shared out its initial rates as well as its minimum ones.
