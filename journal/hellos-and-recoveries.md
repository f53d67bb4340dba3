# When a site's saved state may change the cluster

## Problem

Sites save the catalog and the era, so that a cluster without coordinator disks can recover them. Release 0.5.0 took any newer copy from any hello at any time. One site that had been
connected to a rehearsal of the rebuild so deleted a healthy cluster's rankings, revoked its other sites, and supplied a final answer.

## Telling the histories apart

A healthy cluster with one site from a rehearsal, and a cluster restored from before a real rebuild, both see a hello from a descendant of their state. Only the other sites differ.

| Option | Result |
|---|---|
| Sign the catalog | Not built. A rehearsal can use the cluster's own authority |
| A random id for each rebuild, with its ancestors, in the catalog | Not built. It needs the same vote, and data of 0.5.0 has none |
| **The era, and a vote** | Chosen. Every rebuild and rollback raises the era already. A later era counts only from more than half of the active sites |
| Trust later eras only while the answers are withheld | Not built. A hello can be committed before the barrier that starts the wait |

The era does not tell two rebuilds from one state apart. A site that comes from a rehearsal straight into a real rebuild is trusted, as is one that alone saw a real earlier rebuild.
A modified site program can still claim a newer catalog of the cluster's own era in a new term. Only a signature would stop that.

## What happens to the site

Refusing it always would refuse a harmless round trip that worked before. Resetting it always would drop reported counts without an operator. So it takes the cluster's catalog and
deletes its copies of final answers, unless the other cluster has deleted a ranking or closed a period that it has reported here. Then it is `log_lost` until a reset.

## Restoring the sites' states

0.5.0 inferred resets from generations, and ignored a return from retirement. An entry now has the log, whether the site is bound to it, and the fork flag, and the record is set from those.

The simulator's new phase restores one backup up to twice, after retirements, returns, resets, merges and rebuilds. It failed 10 of the first 40 seeds of the first version, and 10 of 100 of the second:

- A site that an entry retired kept the backup's `reachable`, so the current view counted the backup's certificate (`SiteRecord.isFromBackup`).
- An operator retired the last voter while another site's hello was held, and the backup's answers were released before that hello was tried again.
- A site that had changed its labels and was then retired kept the backup's labels, and left a regional ranking without a flag.
- *Wrong guess:* that a site which has returned since the backup should vote at once. With it and one more of four down, the current view waited, which it had not done in 0.5.0.

A second model then found that the new generation of a restarted site gave it an entry of the new era, which hid a lost reset that other sites had saved.
Until the recovery ends, only an operator's command now writes an entry.

It also restored one of two sites with the coordinator, twice. The first rule gave a tie to the cluster's own state, so versions went back. After a start of the whole group a tie is now a rollback.
If most sites are restored too, the others still look like those of a rehearsal.

## Not built

| Option | Why |
|---|---|
| An entry for every site from its first hello | Every `Resume` and every hello has all entries. At an estimated 45 bytes each, 400 sites add 0.6 s to a failover at 256 kbit/s, and 4,000 add 6 s. Both messages must first carry only what the other end lacks |
| A new generation for each absent site at every start of the whole group | A single replica makes such a start at each restart, and a generation tells readers that a log was replaced. Instead each site is told a version after that start, which exposes every backup of stopped replicas |
| A new generation for each restarted site in a rebuild, as in a rollback | After a power loss every site would get an entry, at the cost above |

## Costs

- A backup from before a rebuild or a restore needs a majority of its own active sites. The operator retires those that have gone since, as the 503 says.
- After an upgrade, reads get 503 for up to 10 s more. Until an upgraded site connects, an upgrade and the restore of a backup from before it look equal.
- `Format5Recovery` keeps the old rules for the replay of 0.5.0's Raft entries, so the recovery's code has grown.
