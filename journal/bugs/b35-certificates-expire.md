# B35: certificates ended after ten years, and nothing said so

**How it showed.** With a clock ten years ahead, or a client's a year behind, every command said that no node answers.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Certificates held from a year before they were made until ten years after. A failed handshake counted as any other silence.

**Fix.** They now hold from 1950 until 9999. An end after ten years protected nothing: a removed node is shut out by its name. For the certificates that exist already, the error names the certificate and the clock,
and [the documents](../../docs/operations/operations.md#installing) say how to renew one. That was tried on two nodes of the earlier build, with all clocks 3,651 days ahead, so past the authority's own end too.

**Tests.** `faults/test_certificates.py`.

**Cost.** A removed node's key never loses what is [left of its power](b30-removed-node-keeps-raft.md).
