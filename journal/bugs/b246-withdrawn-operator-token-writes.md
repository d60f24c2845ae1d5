# B246: the withdrawn operator's token added an operator

**How it showed.** At a site that was cut off, the only operator seemed to have expired. A reader showed the operator's token there, and her `user add` took effect when the links returned.

**Found by** an independent check.

**Cause.** The state machine believed the node's flag that the author was an operator.

**Fix.** From format 8 on, `AuthorRights` derives that from the users as of the entry. Entries of format 7 must have the same effect as on nodes of the last release, so the fix holds once the upgrade is finalized.

**Tests.** `AccessRegistryTest`: `aNodesWordMakesNobodyAnOperator` and `theOperatorsTokenCountsBesideAnothersOnlyOnceEveryOperatorHasExpired`.
