# Users and rights live in the catalog, and the log checks every write

## The problem

In a trial as an operator, one user deleted all of another's dataset, and no log said who had. Revoking one person meant a new token for everyone, and a restart of every node.
A client named its own share, so it could take as many as it liked. The remedy had to cost a small job no further call and no further log entry.

## Tokens

These options were weighed by argument. Only the last was built.

| option | why not |
|---|---|
| Signed tokens that a node only verifies | Revocation needs a list in the catalog all the same, and adding a user needs a signing key on a node or on the operator's machine. |
| A random token whose hash is in the catalog; a node that does not know one catches up first | Anyone, with no token at all, could make the catalog write. |
| The same, refusing at once | A wiped or lagging node would call a good token false, and the client would give up instead of trying another node. |
| **The same, and the token carries the log index that added its user** | Chosen. A node that has passed that index knows that the token is false. One that has not waits a second, and then says that it is behind. Neither writes. |

The client draws the secret and sends only its hash, so a repeat of `user add` gives the same token. A call costs two SHA-256 sums and a few look-ups in memory, and a job a few point reads for each dataset.

The operator's token counts only beside that of `shared`. Otherwise it could never be withdrawn without restarts. The one exception is a federation whose operators have all expired, which would be locked for good.

## Writes

A check at the start of a call is not enough: an ingest can last for hours, and its node can be behind. So each command bears its author, and the state machine checks again. The audit's event is written by the same entry,
and only if the entry changed something, so repeats and refusals leave none.

The author travels in a scoped value, and not as an argument of every write method. The danger is a write on another thread, which has no author. It gets the rights of `shared`, so it is refused for anyone else's dataset.

Two races needed more. A command may enter the log twice, so a write that was refused could have passed after a later grant; a grant now counts only if the proposer had seen it.
And a grant that its client had given up could have undone a later revocation; it now names the log index that the client saw, as [other late writes](late-writes.md) do.

## Reads

A job is checked when its names are bound, so that no other refusal can quote a restricted dataset's variables or halo. It is checked again after its confirmation, which costs no write, since the job makes one anyway.
Polling each running fetch would have needed a thread for each small job. Instead an entry that revokes, restricts or cancels makes the node look at its open fetches once.

## Tags

The short way was to hold the collection's horizon at the oldest tag. One tag for a paper would then have kept every cell that is replaced in all later years. Instead a tagged version is an island behind the horizon:
a batch is set aside only if that version holds one of its units. That needed two further changes. Compaction would have rewritten for ever a batch whose dead units a tag keeps. And a dropped dataset
looked for jobs that read it only from the horizon on, which would have missed a job at a tag.

## Wrong guesses

- The tools of a local cluster waited for nodes with the federation's own token, so a cluster could not have started once `shared` was revoked. They now use a node's certificate.
- To keep the many names of `shared` from filling a queue, any user with nothing waiting was first given a place beyond the limit. The queue's test refused that, rightly, since the bound was gone. Now only 256 of another user's jobs count against a user.
- The simulation's two failures, in which a reader without a grant was not refused, were its own: it took a job without a join to read the restricted dataset.
- A third was the oracle's too: it refused any untagged version behind the horizon, though a job may outlive its tag. It now compares that version's cells instead.
