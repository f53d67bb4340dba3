# Many rankings in one session

## Problem

One ranking was built into the session: one certificate stream, one cut, one plan list, one batch timer. The site's
protocol also read its cut on the thread that acknowledges events, so one scan stopped ingest and every report.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How does a site learn of a new ranking? | The leader starts a new session on the same link, with the whole catalog in `Resume`. That is the failover path, which was already tested: it costs one commit and one round trip, and resends no key | Messages that add and remove a ranking within a session. Each needs its own confirmation, because reports in flight refer to the old list |
| Where does the protocol run at a site? | Still on the writer thread, without I/O. Only reads of cuts leave it | A thread of its own. Every seal and every look at the log would be a hand-over, for steps that take microseconds |
| One cut for all rankings? | One for each. A ranking is never sealed while it is read, so storage needs no reference counts | A shared cut. A held cut or a slow scan in one ranking would hold all |
| How are window starts announced? | The schedule has the leader's wall clock, and each site computes the start: no bytes at a step | A start for each ranking in a plan: one more message a site at every step |
| Who checks a window against the clock? | The site, which marks a misaligned cut as one without a time | The replicated state. Calendar periods need time zone data, which can differ between replicas |
| When does a lost site's certificate expire? | When another site's start has passed its last event. That start needed two clocks to agree | By the leader's clock. One wrong clock would empty the certificate, and the start that must never go back would then make the site delete its events |
| Where do definitions survive the loss of all coordinator disks? | In each site's registration; a rebuilt cluster takes the newest | Only in the replicated state. I first designed that, and then saw that a rebuilt cluster would tell every site to delete its rankings |

Each ranking has its own awaited sites, round deadline and byte budget, so that one in a long resolution does not set the
time of the others' batches.

## What it cost

The WAN benchmark with one ranking, 400 sites, 240 s, seed 1, over TLS, at the commit and its parent. The commit also
switched the sites to version 2 of certificates, with their check bits. IP bytes per site per second:

| traffic | before | after |
|---|---|---|
| regional | 97.1 | 97.0 |
| drifting | 118.6 | 118.9 |
| flash crowd | 308.9 | 314.3 |

The header of a one-ranking tick is still one byte.

## Constants that went

| Constant | Why it is not needed |
|---|---|
| 80 entries a millisecond between cuts | The check runs off the writer thread, and the next starts only when it ends |
| 1 ms of extra timeout for 500 entries | A tick is sent after 50 ms with or without its certificates |
| 1 ms of batching for 10,000 entries | The leader measures how long a commit takes |
| A factor of 1.4 before a rate limit is sent | Limits are powers of two, and are sent when they change |

The first version of that last change stopped at 1/16 of the rate. With the number of sites rounded down, that was 819 kB/s
at 100 sites, and the overload test, whose log takes 540 kB/s, failed. It now goes to 1/32.

## A flooded ranking on the leader's thread

I had expected the link to be what rankings compete for, and the simulator, in which computation takes no time, agreed. On
real processes it was the leader's thread. Three sites at 5,000 records/s each fed a 5-minute ranking in which every key was
new, beside an ordinary one. At 500,000 to 700,000 distinct keys, each commit verified for about 1 µs a key and planned for
1.3 µs. The machine was shared, with a load of 40 to 70 on 32 cores, and each line is one run.

| delay of the ordinary ranking | first 40 s: p99, maximum | next 30 s: p99, maximum |
|---|---|---|
| Every ranking at every commit | 2.9 s, 3.1 s, until reads got 503 | 9.5 s, 9.6 s |
| A large ranking is verified and planned in turns, with pauses | 1.9 s, 2.9 s | 7.8 s, 7.9 s: one pass took over 2 s |
| And stops growing at 400,000 entries | 3.1 s, 3.5 s | 1.8 s, 2.0 s |

So a flood can still delay the others for a moment while it grows. I rejected a limit on distinct keys for every ranking: a
ranking of clients, each of which is at one site, needs many, and should be late before it is blocked. Verifying on other
threads would isolate fully, but a replica must then publish the result at a log position that all agree on, and a snapshot
must hold the input of a verification in progress.

## Six rankings at 400 sites

On separate machines, six rankings kept the leader's protocol thread 85% busy with 1.4 million entries, where `default` alone
took 0.45 core, and answers were late. Of 25 stack samples, 16 were in the verifier and 5 in the planner. Rankings share no
mutable state, so the driver now decodes, verifies and plans them in parallel within each log entry. The result does not depend
on the order, and the simulator runs the same tasks one after the other. That shortens each commit, but saves no CPU time: a
late frame carries all rankings, so each one is verified again.

## What the simulator found

With windows and weights beside `default`, and every version of each recounted:

- A site with a full disk cannot log a new window start. It sealed cuts with the old start, and was shown as fresh. I had
  checked only for a start that is too late. Two of the first 200 seeds.
- After a rebuild, a site's frame for one ranking made it reachable in all, and a ranking over reachable sites showed it
  at watermark 0. One of 3,000 seeds.
- `first` can move while a ranking is still empty at a site, because a group that is being saved at the adoption comes
  before it. Every answer was exact, so my check was wrong, and the rule is now documented. Nine of the first 200 seeds.

## Rules in release 0.5

Neither end performs I/O. Each call returns an `Output` with frames to send, entries to propose and, at a site,
`StoreTask`s. The driver saves a registration or seals a cut on the writer thread, before it sends. It runs each read of a
cut on a reader thread, so no scan delays an acknowledgement or another ranking.

A message is one frame or several fragments, each over TLS 1.3 or as a datagram. A tick's frame waits up to 150 ms for a certificate in progress, and a later one follows in its own frame.
A site whose read takes seconds therefore stays reachable, and is stale in that ranking only.

The catalog of rankings is replicated state. When it changes, the leader sends a `CatalogUpdate` within each session, so the other
rankings lose no tick. It has only the changed entries (`CatalogDelta`). A new ranking first reports 0.35 s later. Only a rebuilt cluster that learns its
catalog from a hello needs new sessions.

The site saves the catalog in one log record, which fixes `first` for a new ranking and deletes the data of an absent one. It ignores a
catalog that is older than its own. `first` can still move while a site has counted nothing: a group of batches that is
being saved at that moment comes before it.

The schedule has the leader's wall clock, so every site computes the same window start for a tick. Each certificate states
the start that it really has. A site that has not certified a ranking yet is listed with watermark 0 and no start, and is stale.
