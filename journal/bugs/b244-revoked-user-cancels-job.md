# B244: a revoked operator cancelled another's job

**How it showed.** `cancel` was sent to a site that was cut off, and took effect when the links returned.

**Found by** an independent check.

**Cause.** Only audited methods gave their entries an author, and a cancellation is not audited. Nor was a caller checked again after a handler had caught up with the catalog.

**Fix.** `Route` gives every call its author, and each job in a confirmation has one from format 8 on. `NeededRight` lists what each kind of entry asks for. `RpcRoutes` checks the caller again before each reply of a read. The last entry of `dataset alter` is checked too, and if it is refused the widening is cancelled.

**Tests.** `AccessRegistryTest`: `noKindOfCommandTakesAReplacedToken` and `aJobIsConfirmedAndCancelledOnlyByThoseWhoMay`. `AuthoredCallsTest`.
