# A failed transfer of the lead stopped all writes

**Found by** an independent check, by reading Ratis 3.3.1.

**How it showed.** A real leader, one of whose appenders had been taken away, was asked to hand over to that voter. It refused writes from then on.

**Cause.** Ratis leaves a transfer that fails at once pending, with no timeout. The first guess was that it answers the request. In fact it throws a NullPointerException, so looking for an answered request would have missed it.

**Fix.** `FailedTransfers` clears a transfer once its request has any outcome.

**Test.** `SeatsInTheLogTest.aLeaderTakesWritesAfterATransferToAVoterWithoutAnAppender`.
