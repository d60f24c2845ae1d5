# Following the operator's guide from the archive

We unpacked the release archive outside any checkout, and did what the guide says, on 3 sites of 5 nodes. Each node was a process with its own loopback address and a heap of 512 MB, started by the systemd unit's command line.
They shared 8 cores of a machine with a load of about 300, so the times are upper bounds. The data was a few megabytes. The unit passed `systemd-analyze verify`, but no systemd ran it.

| step | outcome |
|---|---|
| Install, `configure`, start | `status --check` succeeded after 19 s. |
| Renew all certificates, and restart the 15 nodes in turn, under three loops of jobs and one of ingests | None of 139 jobs and 37 ingests failed, and every result had the same bytes. The median job took 4 s, with its client's start. The slowest took 16 s. A leader that is stopped does not hand over first, so its turn cost an election. |
| Wipe the first node, and set it up again with its permit to bootstrap | It joined the old federation, and was whole after 8 s. |
| Wipe a site and two more nodes | A job and an ingest succeeded meanwhile. All was whole 30 s after their start. |
| Replace a dead machine: `member join`, `drain`, `remove` | It worked once the new node had joined. The guide had not said to wait for that. |
| `backup`, wipe every catalog, `recover --from` | It took about 25 s. The newest version and a tag gave the same bytes. A later revocation was undone, as the command warned. |
| On three nodes: upgrade from `517434b7`, take one node back and forward, and finalize; then restore a cold backup | The same bytes at each step. |
| `audit` | It had every change of users, rights, datasets, tags, members and settings, and the backup, the recoveries and the finalization. |

The guide had its reader run `configure` inside `/opt/trixel`, which an upgrade replaces. It had no steps for a rolling restart, and its sizing left out memory, summaries and kept versions.
`status` printed the same paragraph for each node that waited for a catalog. Those are mended.
