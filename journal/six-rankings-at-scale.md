# Six rankings on 400 real sites

## Problem

Rankings had been measured one at a time in the simulator, where computation takes no time, and together only on a few real
sites. The target is six at once on 400 sites: 2 s, 500 IP bytes/s a site, and one core at the leader.

## Set-up

25 VMs of 8 cores with 16 sites each, and three coordinators. Round trips were 80 ms (160 sites), 180 ms (192) and 300 ms (48), with
1% loss each way, an MTU of 1,500, and 4.1 Mbit/s a VM. The traffic was `--workload cdn --records`. Each run began empty with
`default`, and then created five rankings, one after another: objects over 5 min and 1 h, bytes over 1 h, clients over 5 min, and
paths with status 500 or more over 5 min.

| | Run 1 | Run 2 |
|---|---|---|
| Commit | `873f845` | `8c399eb` |
| Events/s a site; coordinator cores | 100,000; 4 | 40,000; 8 |
| Versions recounted, all exact | 3,793 | 3,108 |
| Delay from empty | 5.6 s | 7.6 s |
| Delay with one ranking, after 10 s | 1.6 to 2.3 s | 1.6 to 2.1 s |
| Longest delay in the minute after the creation began | 22 s | 14 s |
| Delay 70 to 80 s after it began | 6.8 s | 4.3 s |
| Delay 140 to 150 s after | Not valid | 2.7 s, at 1,330 IP bytes/s |
| Leader with one ranking; with six | 0.45; 1.7 cores | 0.5; 2.6 falling to 1.7 cores |
| Entries | 1.43 million | 1.30 million |

**Both checks failed, through mistakes in the set-up.** In run 1 the sites of a VM shared 8 GB of disk, which began to fill 45 s after
the creation began; they then refused events, so their last batches were never acknowledged. In run 2 each coordinator killed itself
at 200 s if it led. The successor was elected within a second and did so too, which left no majority, so no answer counted the last
20 s of events. Neither check found a wrong ranking, a version that fell or a missing stale flag. A third run was stopped after a minute
to take a newer build, and is unchecked.

The site VMs were at 7 to 7.8 of 8 cores for 30 s after the creation in run 2, and throughout in run 1, which adds to those delays.

## Cause

In run 1 the leader's protocol thread was 85% busy. Of 25 stack samples, 16 were in verification and 5 in the planner. Every late
frame carries all six rankings, and each verification added up all entries of all sites again. With 1% loss, some of 400 frames are late
in every tick.

| Change | Result |
|---|---|
| Decode, verify and plan the rankings in parallel | Shortens a commit, and saves no CPU. Not measured alone |
| Verify again only the certificates that changed, and plan less often for late frames | 0.023 to 0.015 core on 100 simulated sites |
| Defer verification while a tick is still being collected | Not built: a ranking is already verified only when one of its reports changed |

The two runs differ in rate and cores as well as code, so they do not measure these gains.

## What remains

- A new ranking is a cold start: its k-th count is small, so the proof needs many keys and rounds. Five of them sent 10 kB/s a site for
  20 s, and delayed `default` too. A budget for each ranking on the link, or a lower priority until its first proof, is untried.
- A round in which every site replies still costs a full pass.
- The start from empty is slower than the 3.7 to 4.1 s of release 0.1, though that had no loss, five times the rate and no new content.
  The simulator says 1.6 s. It has no cold JVM, and acknowledgements took 0.8 s at p99 in those seconds.
- The checker recounts about 5 million events a second for each core and ranking, so run 2 took 35 CPU-minutes. A run at the full rate
  needs it split over machines.
