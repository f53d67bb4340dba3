# One lifecycle for a site, and one owner for each log

## Problem

A site's state was five fields (`state`, `awaited`, `isAbsentSinceRebuild`, `forked`, `logId == 0`) that four classes wrote, and its generation changed in
eight places. Whether a merge could go to another site depended on the first receiver's state, a marker file and its certificates, in four methods.
Five known issues came from combinations that the simulator never ran: it rebuilt a cluster only in runs without resets, lost disks or merges.

I lifted that first, and added a second receiver, and a site that fails with the coordinators. On release 0.4.0, 49 of 400 seeds then failed. 34 were a refused
merge into the second receiver. 11 were a check that did not know a documented rule: a rebuilt cluster lists a site with unknown labels in every ranking.
In 4 the cluster was not live after a rebuild; I did not trace those on the old code.

## The state machine

| Option | Result |
|---|---|
| A sealed interface of six records | Java 17 has no exhaustive `switch` over it. The six also needed flags for "retired and reset" and "awaited with a lost log" |
| **An enum of eleven states, and one function of state and event** | Chosen. The compiler checks the switches, and a snapshot stores one number |

`forked` stays a field: it is evidence about another process, and no transition depends on it. `isAbsentSinceRebuild` was the same as unknown labels.

A site that is retired or reset before it has joined a rebuilt cluster took a generation from the wall clock while the era was unknown. That is lower than
what an earlier rebuild gave it. It now takes the lowest of the current era, and follows when the era rises.

## One owner

| Option | Result |
|---|---|
| Keep refusing a second receiver until the first is reset | Discards the first one's own events. If it returns, it blocks every ranking |
| Refuse the returning receiver's reports, and nothing else | Its own events never count again |
| **Refuse them, and let it drop the merge** | Chosen. Each attempt's counts were in separate panes already, so the store only had to remember the attempt's logs |

The receiver is a log id, not a site id, so it needs no update when a log changes its site. My first rule let a site list a log only if the chain of receivers
reached it. An existing test showed that this refuses, and then drops, a nested log whose outer merge is unregistered, as those of release 0.3 are. The rule now
takes all logs of a certificate together.

A snapshot of format 3 does not say which attempt brought which log. Such merges are dropped all together if one is reassigned, and must be repeated from their directories.

`MergedSites` still blocks a proof whose certificates would count a log twice. No history should reach that, and the verifier should not depend on it.

## Retirements in the catalog

Only an operator's retirement is restored. A merged site that its receiver's report retired must be stale again if the receiver has lost the counts with the coordinators.
A site of the roster is retired from the catalog only once all other sites have connected: the first hello can be that of a site which missed its return, and a period would close without it.

## Confirming nobody during a rebuild

| Rule | Cost | Guarantee |
|---|---|---|
| Confirm at once | None | A merged site can acknowledge events |
| After a majority of the roster | None with one site down | None: only the receiver is sure to have saved the merge |
| After every site has reported | Also waits for slow rankings | Complete |
| **After every site has connected or is retired** | See below | Complete, because the hello brings the catalog |

With one site always down, a site that restarts during a rebuild answers 503 until the operator retires the absent one. So does a mirrored site that needs a
confirmation to continue without a mirror. Other running sites are not affected. The main answer and the periods need that same command, and the site's return undoes it.

## Rules in release 0.5

`reset`, `retire` and a merge apply in every state. Answers show the states named `RETIRED` and `MERGED` as `retired`, those named
`LOG_LOST` as `log_lost`, and the rest as `active`.

| invariant | consequence |
|---|---|
| A log belongs to at most one site | A copy under another name is refused |
| A watermark or a window start goes back only in a new generation | A reset, a lost merge, and a retirement in a rebuild each start one |
| A reset drops no certificate until the next log connects, unless it discards | Another log moves them to the retired site `log-LOG_ID`. The same log replaces them. The site gets `lost_before` either way |
| A sender repeats no counted event | The catalog has the highest watermark that any ranking counts of each ended log. A ranking that had certified less lacks the rest |
| A merged site stays merged, and keeps its log and its id | It gets no session. Its reset is refused while a ranking counts it, except to end `forked` |
| A revocation's time never decreases, and is no state of the lifecycle | Of two entries the later time applies, whatever their revisions. Every replica closes the links with older TLS certificates (`AuthenticatedLinks`) |
| The catalog has a `SiteEntry` for each site that was reset, retired, merged or revoked | Every site saves it, so a rebuilt or restored cluster repeats those commands (`LifecycleRecovery`) |

- The first step of `edgetopk merge` waits until the leader has committed the merge. The directory must have every certified event.
- A site may list a log only if the chain of receivers leads to its own log. A report that lists another is refused, and starts a session.
- A site drops a committed merge when its saved catalog names another receiver (`MergeState`). The panes of each attempt are separate.
- So the receiver can change whenever no certificate lists the log, whether or not the first one has the counts.
- A log that no site has goes to the site that its directory names, if that is retired without a log, and otherwise to a new site `log-LOG_ID`.

The catalog's entries of sites can take 1 MiB, at about 60 bytes each and 10 for each ranking of a merge.

A site that the cluster has not heard from starts its next generation at the era's lowest, which is above all earlier ones.

Any unconnected site of the roster may be the only one that has saved a merge. Until the last has connected or is retired, the leader
therefore confirms no process, and gives no session to a site outside the roster. Running processes keep acknowledging.
A main answer waits for the whole roster. The ranking over reachable sites waits for more than half of the sites that are not merged or retired, which includes a site of the previous rebuild.

## The steps of a merge in release 0.5

`edgetopk merge` opens the retired directory, and sends the counts of each ranking, by pane, as numbered steps in CBOR. The
receiving site logs them into new panes that no cut includes. Each is named by its start time plus the attempt's number, 1 to
999, so it expires with the site's own pane of that time. The last step checks each pane's total, and one record makes the
panes count and names the merged logs, which the next certificate states. A repeated step is ignored, and a new attempt
discards an unfinished one.

| Ranking of the directory | Result |
|---|---|
| The receiver has not adopted it yet | The merge is refused, and can be repeated |
| Its window starts earlier at the receiver | The others are merged. The command then fails, and can be repeated |
| A later catalog has deleted it, or the receiver lacks its `sites` labels | It is left out |
| It has that log already | It is left out, so repeating a merge adds only what is missing |
