# A node that went mute

In one of four starts of `./trixel bench catalog` at full size, two of eight voters stopped answering some 10 s after their launch,
in the middle of their first calls to 170 absent peers. They logged nothing for ten minutes, finished no TLS handshake, and
still stopped when told to. Pings, handshakes and those log lines all need a virtual thread. There was no thread dump.

## Finding it

Eight nodes of a federation of 180 were started again and again, on a shared machine at a load of 170 to 330.

| | node starts | deadlocked |
|---|---|---|
| No catalog, one `status` each; 16 carriers, then 2 | over 50 | 0 |
| A catalog of 40,000 ingests; 16 carriers, then 3 | over 60 | 0 |
| The same, with 1 carrier (most nodes were then only slow) | 24 | 1 |

That one's dump shows a cycle in the JDK (25.0.3):

1. A virtual thread was making a TLS context for a new channel. That derives a key from a password, and the key registers with the
   common `Cleaner`. The thread met the cleaner's monitor held, and gave up its carrier.
2. When the monitor came free, that thread was chosen to take it next, and so needed a carrier.
3. A platform thread that was loading a class waited behind it for the same monitor, holding a jar's.
4. Every carrier was pinned by a thread that waited for that jar. gRPC looks for its optional classes whenever a channel is
   built, and we build one after each failed connection.

That the first hang was this very cycle is likely, not shown: it fits the symptoms and the moment, but was never seen with 16 carriers.

## What was done

- **One TLS context for a node** (`Tls.forPeer`), where gRPC made one for each channel. That removes step 1, and two key
  derivations for each of some 400 channels.
- **`node/work/Carriers`**, since any virtual thread that opens a file uses the same cleaner. If a new virtual thread has not run in
  two seconds, it doubles the carriers until it does, and logs that. Its test pins every carrier in a class's initialiser.

More carriers from the start would only have made it rarer: a burst has a thread for each peer.

Carriers are also added if they are merely busy, so their number [must not be what bounds any work](../decisions/amplification.md).
