# The simulator fails three of 500 seeds under clock steps and crashes

**Open, in the simulator only.** No answer was wrong, no event was lost, and no code or check was changed.

- **Found by:** the simulator, with `--faults WALL_CLOCK_STEP,RANKING_COMMAND,PARTITION,COORDINATOR_CRASH,SITE_CRASH`, in seeds 1 to 500.
  The seeds are those of commit 73258785. Each experiment below put changed simulator classes first on the class path.
- **Symptom:** "P4 delay" in seeds 323, 347 and 370. Every late site is flagged `stale`. With that check printing instead of throwing, all
  three pass every other check to the end.

## Seeds 323 and 347: the model lacks a restarted coordinator's reply

The only coordinator loses power and restarts while sites report over UDP. The real one answers their next datagram with a test request
(`DatagramServer`, and `LinkTest.siteSuspectsALinkThatARestartedCoordinatorDoesNotKnow` on real sockets). The simulator drops that datagram,
so they wait for the missing heartbeat. The recovery's 34 s would allow that, but both runs have a low limit on entries, at which
the wait for a live answer ends as soon as the rankings name that limit. The check of freshness then starts 9 s after the faults.

| Seed | Coordinator starts at | Last site's session | The same, with the reply modelled from that second on |
|---|---|---|---|
| 323 | 30.0 s | 39.3 s | 32.1 s, and the seed passes |
| 347 | 33.5 s | 42.4 s | 35.5 s, and the seed passes |

That time was not measured on real processes. The reply is not in the model, because it changes every run in which a site reports over UDP to
a coordinator that has lost power, and it would remove the late sites that `SimulationTest.operatorWaitsForEverySiteAfterARebuild` needs.

## Seed 370: the exemption of a refused merge expires

The clocks of `s1` and of the leader are 16 and 22 s ahead, so two windows of `s1` start ahead of those of `s2`. `s1` is stopped at 29.2 s
and merged into `s2`, which [leaves out such windows](../../docs/internals/storage.md) until its own have reached their starts.
The simulator exempts the first ranking only until then, at 40 s. Its operator repeats the merge at 41.2 s, the check fails at 43.0 s, and the ranking
has the merge at 43.9 s. The second follows at 46.9 s, after the next repetition.

The check assumes more than is promised. P4's 2 s hold while all sites are reachable, and a lost site may block a ranking until it is merged. The answer
says `blocked` with `unreachable_sites`, and the current view advances with every report.

## Seeds 180 and 491: fixed

They failed at commit 5138d675 with a refused merge, 6 s after a rebuild at a low limit on entries. That is
[the operator who acted too early](simulator-acts-before-sites-return.md). Their traces are still the same up to that merge, where the phase now waits
for the last sites. Those connect 10 s after the rebuild, or within 1.4 s with the reply modelled.

## Two more seeds, with the reply modelled throughout

498 of the 500 then pass.

| Seed | Symptom | Cause |
|---|---|---|
| 236 | "P4 delay" | As in seed 370. The ranking has the merge at the instant of the failed check, and all other checks pass |
| 151 | "P4 time": no flag for an event whose time is 4 hours ahead | The site's only mistimed event fails the ranking's filter, so it is in no period of that ranking, and the answer is right. The unfiltered window is flagged. `ExpectedLog.findMistimedEvent` ignores the filter; with it, the seed passes |
