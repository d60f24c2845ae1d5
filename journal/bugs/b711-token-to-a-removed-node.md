# B711: a client gave its token to a removed node

**Found by** an independent check, as a part of [B30](b30b-attempts-on-the-rest.md#clients-tokens).

**How it showed.** Whoever had a removed node's key, at an address that a client still listed, got that client's token, and was believed.

**Cause.** Only nodes knew of [signed removals](../decisions/signed-removals.md). The proof that no fix exists holds only for a client that reaches no member.

**Fix.** Before the first call over a new connection, both clients ask two other listed nodes for the signed removals (`VettingDialer`, `rpc/vetting.py`), and keep them in one file. They skip a node whose certificate has such a name.

| option | verdict |
|---|---|
| A proof bound to the connection, in place of the token | It keeps the token, but the answers are still believed. |
| Removals in each `Pong` | The ping has carried the token already. |
| A recent signature by other members, shown by the node itself | No further handshake, but a node that is alone has none, and must be served. |
| A call that needs no token | It would tell strangers the names of nodes. The caller shows its token's hashes, which the removed node's disk has anyway. |
| Ask every listed node | Hundreds of handshakes, and every command would wait for the farthest site. |
| Ask once, at the start | gRPC connects again by itself, so a notebook would hand its token over a day later. |

**What cannot be helped.** A client that has never heard of the removal, and that no member answers, sees just what it saw when that node was the only one up. There it must go on (`known/test_removed_node_alone.py`).

**What is left by choice.** The waits are short, a witness's word counts for 3 s, and two witnesses are enough, so three removed keys in a row pass.
Python's gRPC does not show the certificate that it accepted, so the name is read in a handshake of its own. An impostor that shares its host with a member can pass that one on.

**Cost.** Two more handshakes, in Python three, for a new connection, at most once in 3 s. A quarter of a second if a witness is frozen or far away, and a second if all are.

**Tests.** `VettingDialerTest` and `faults/test_removed_node_and_clients.py`.

**The remedy, tried.** With every member dead and the removed address left out of the list, a listener with that node's key heard no call. That held for the command and for Python, with a new client and with one that had listed the address before.
With the address in the list, it heard the command's token. `cluster env` leaves the address out by itself.
