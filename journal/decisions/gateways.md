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
