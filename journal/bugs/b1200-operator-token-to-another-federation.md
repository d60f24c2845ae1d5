# B1200: one federation's operator's token was sent to another's nodes

**Found by** an independent check.

**How it showed.** A shell had A's `TRIXEL_OPERATOR_TOKEN`, and B's address and token. Every call to B carried A's secret, also from Python's calls of the command.

**Cause.** The connection is pinned to the authority of `TRIXEL_TOKEN`, and nothing compared the other token's with it.

**Fix.** `ClientTokens` leaves out an operator's token of another authority, in its constructor, which every way of calling passes. Refusing would stop a user's ordinary work at B. An operator's command there gets the usual refusal.

**Test.** `ClientTokensTest`.
