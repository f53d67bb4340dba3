# Versions without a clock, and formats that can change

## Versions after a rebuild

A version was the leader's wall clock, or the previous one plus one. After a clock had been an hour ahead, a cluster that was
rebuilt from its sites started 2.2 million lower.

| Option | Verdict |
|---|---|
| Sites save a ceiling, which the leader raises as versions approach it | A message and a sync at each site for every raise, and publication must wait for them |
| One ceiling for the cluster's life: the first version plus 2^42 | A cluster cannot tell its own ceilings from those of an earlier life. With two sites from different lives, each reconnection raised it again; I found that on paper |
| Aligned eras of 2^43 versions; a site saves the next era with its registration | Chosen. No message and no wait. Era 0 has exactly the old formula, so old and new replicas agree. 1,023 rebuilds fit below 2^53 |

The same era orders catalogs, and gives a generation to a site that is reset before it has connected to a rebuilt cluster.
The simulator now rebuilds after clock steps too, which it used to avoid.

## The feature level

A separate command that raises the level would need its own proposal, retry and ordering. Instead any command of version 2
raises it, and the leader writes one when all replicas support that.

A new cluster would then refuse its sites for as long as one replica is down. So `init` writes version 2 unless it can see
an older replica. Before `init` the leader gave sites the refusal for old replicas, which they logged as an error during
every rebuild; it now gives no answer.

## Old and new replicas

Equal bytes are not enough: replicas publish from the log, so they must also verify alike. I recorded the logs of 140 seeds of
the released simulator, with a checksum of the released snapshot after every entry, and replayed them here. All were equal.
Three of them, with lost logs, retirement, resets and every reason for a blocked answer, are now tests.
