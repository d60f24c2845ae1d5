# Renewing a user, and transferring a dataset

## The problem

A name is never used twice, and a token could not change. So each expiry or lost token cost a new name and new grants, and the old name owned the datasets for ever. With 500 users and yearly tokens, that is daily work.

## Options

| option | outcome |
|---|---|
| Every renewal draws a new token. | An operator who renews their own, and loses the reply, is locked out: the client's repeat comes with a token that has just ended. And 500 tokens must be handed out each year. |
| A renewal only moves the expiry, as in Kerberos and Vault. | Nothing need be handed out, but a lost token stays lost. |
| Both, and nobody replaces their own token. | Chosen: `--expires` and `--new-token`. |

Calls under way and signed addresses know their user, not the token. So a new token does not end them, and a stolen one still calls for a revocation.

Only an operator transfers a dataset, as only root may `chown`: an owner could otherwise escape a quota, and use up another's.

## Races

Adding and revoking need no request id, since neither can be undone. A renewal that comes late could bring back an older token, so it has an id and the index that its client has seen, as a grant has.

A write that was refused must stay refused if the log gets it twice. So ownership counts only for commands proposed after the transfer, and a user who had expired only for those proposed after the renewal. `AccessRegistryTest` has each case.

## Left as it is

A first `run --save` that fails while it stores its cells leaves an empty dataset. Dropping that on failure could race with a commit whose outcome is unknown, and would not help when the node dies.
The sound way is to create the dataset in the commit's own entry. But pieces are filed under a dataset's id before then, so that changes the protocol of an ingest. Running the save again is safe.
