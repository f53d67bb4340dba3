# How a mirror catches up

A mirror that was down must reach a log that keeps growing, without slowing the site.

## The queue

The site reads what it sends from its own log, with at most four messages of 256 KiB in flight. A queue in memory was not
built: it would need a limit, and past the limit the same code that reads the log.

A snapshot deletes the log behind it, so a short outage, or a full copy that outlasts a snapshot interval, would start
another full copy. The site therefore keeps the log from the position of each known mirror, up to 512 MiB.

## One sync for a backlog

The log may hold only one unsynced frame; that is how recovery tells a torn tail from corruption. A mirror that follows this
rule needs one sync a frame, as the site did when it wrote them, so it gains only by what the site spends on other work.

A backlog (256 frames, or 64 KiB) is now written as a new segment under a temporary name, synced and renamed. Time from
SIGCONT until `in_sync`, after a pause of 8 s, with the site saturated by batches of 10
(`benchmarks/mirrors --mirrors 2 --keys 20000 --seconds 8 keys:10:8`, alternating, on a busy 32-core machine):

| Variant | Three runs, s |
|---|---|
| One sync a frame | 2.5, 7.2, 1.7 |
| **One segment a backlog** | 0.6, 0.7, 0.8 |

Wrong guess: that the first variant would never catch up. It did here, where all processes share one disk. The change stays,
because its time no longer depends on the mirror's disk being faster than the site's.

## Full copies

The receiver opens the copy before it deletes anything, which checks the snapshot, the log, and that the copy contains the
old log. The first version closed that store, renamed the files and opened them again. The store now stays open across the
renames, which saves one recovery. That gain was not timed by itself.

## What the tests missed

Eight single-line mutations of the production code were run against 200 seeds of `MirrorModelTest`. It found two.
`MirrorProtocolTest` found two more. Three removed syncs (of a backlog, of the install marker and of the epoch) survived,
because a random power loss seldom falls in those windows. `MirrorPowerLossTest` now cuts power at every operation, and
finds all three. The eighth removed a directory sync that opening the copy also does.

## Rules in release 0.5

In a full copy both ends verify every block's checksum, and a sender with a damaged one exits. The receiver stores the
files beside its own, opens them, checks that they contain its log, and then switches atomically. A site whose rebuild has
failed tries the other mirror first.

A mirror whose next table outgrows what its site allows during a spill waits for that spill, which keeps it within the site's memory limit.
A mirror refuses a site with a later format version, which retries.

| Event | What happens | What to do |
|---|---|---|
| One of two mirrors is slow or down | Nothing. The site keeps up to 512 MiB of log for it | Restart it |
| No mirror confirms for 2 s | The site answers 503, and keeps reporting its saved events. To erase a ranking that is deleted meanwhile, it stops reporting 20 s later | Restart the mirrors |
| A mirror's disk is nearly full | It saves one more batch without confirming it, and its `/readyz` says why. Without another mirror the site answers 503. Deleting the ranking that filled it frees its space, and so does the expiry of a quarter of its keys | Add space, or delete that ranking |
| A mirror's disk is full and its `reserve` is used up, as when the other mirror goes on confirming | It takes no frame, so it frees nothing | Add space. Or empty its directory once the other mirror is `in_sync` |
| One of two mirrors returns with an old or empty disk | It catches up under load, from the log or from a full copy | Nothing |
| A mirror restarts while the other is down, an only mirror restarts while the site reaches no leader, or every mirror has lost its disk | The site answers 503 | See below |
| The site returns with an old or empty disk, or on a new machine | It rebuilds before it answers. Retried batches still count once | Start it with the same id, certificate and `--mirror` |
| The site or a mirror exits with a corrupt file | Nothing is overwritten | Move that data directory away, and start the node again |
| The site starts while a mirror is down | It continues with the other one, unless its machine has rebooted or its disk was restored | See below |
| Two processes run as one site | The one that started first stops acknowledging and reporting | Stop one, and restart the other if it is `superseded` |
