# Loading an archive with one command

**The problem.** `ingest` took a list of files, and was atomic. Ten years of hourly files do not fit on a command line, one bad file among them lost hours of work,
and after an interruption nothing said what had been stored.

## How to know that a file is stored

| option | why not |
|---|---|
| Skip a file whose steps the dataset has | A corrected file would never be stored. |
| The same, if the file is older than the commit | Another file may have given those steps. |
| A local list of finished files | It goes stale with a `delete`, a replacement, a dropped dataset, a restore or a new federation. |
| A checksum of each file in the catalog | It works from any machine. But each repeat reads the whole archive, and the manifest, compaction and the format's gate would all change. |
| **A local list of each file's version, checked against the catalog** | Chosen. |

The catalog already knows which version wrote each unit, through compaction too. A file is skipped only if its status is unchanged and the version that it was stored as, by its full
name, still owns all its units. So the list may be lost, torn or shared by several federations, and the worst outcome is a second ingest. It needs no lock and no sync.

Size and time of modification are not enough, since `cp -p` and `rsync` restore both. So the time of the last change of status and the inode count too. The price is that a copied or moved archive is stored again.

## Groups

A group ends at the edge of a time bucket, so that each bucket is cut once. Its size follows the pace of the last group, towards a minute, because a fixed size is either too many versions on a large
federation or too much lost work on a small one.

Headers are checked in the client, with the node's own check, so most bad files cost no upload. Damage within a chunk shows only when it is read. Dropping one file and trying again would cost a group for each
damaged file, so the first failure has the whole group read through. Halving finds what only a node can refuse, such as a namesake.

The first design let a later file replace an earlier one's step, as separate ingests do. But then the earlier file is no longer stored, so the next run stores it again, and the dataset changes at every run.
Such files are refused, unless `--keep-last` gives an order.
