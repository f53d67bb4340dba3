# The leader at 4,000 sites

## Problem
With CDN traffic, two rankings and 1% loss, 4,000 sites took 36 s from empty and were then 3 to 57 s late, at 3 to 3.8 cores and 13 GB.
The targets are 8 s, then 2 s, 2 cores and 4 GB.

Real sites on lossy links overloaded the leader ([the run](upgrade-and-faults-at-scale.md)). `benchmarks/coordinator --sites 4000 --flash-crowd` on 481c3eb shows
where, in one flight recording of its first 100 s on a busy machine. With one ranking, nothing but decoding is parallel. Of 1,710 samples of the protocol thread:

| Work | Samples | Grows with |
|---|---|---|
| Each site's plan, which adopts its pending plans twice | 407 | Sites times watched keys, for each plan |
| Verification, including the search for the sites that block a proof | 356 | Changed entries; all entries while unproved |
| Three publications | 223 | Sites, for each batch and each stale flag that falls due |
| Capturing the state for readers | 150 | Sites, for each batch |

Pending plans also held 1.7 million assignments as objects.

## The benchmark measured itself
The first wrong guess was that this benchmark's delays were the leader's. At 4,000 sites it had three limits of its own:

| Limit | Change |
|---|---|
| One lock covered the sampling of all sites' traffic, which took more than a second for each tick | One sampler for each thread, and `--modelled-objects` |
| On ZGC, sampling the history of CDN traffic took 37 s | On G1 with huge pages it takes about 12 s |
| A site opens up to six sockets, and the machine allowed 20,000 descriptors a process | None: the complete runs below have 3,200 sites |

## Each change alone
Other work kept the machine's load average between 20 and 100 on 32 cores, so complete runs could not resolve single changes. A temporary patch
recorded every input of the leader's `CoordinatorProtocol` in two overloaded runs of 4,000 sites: 116 s of CDN traffic with two rankings, and 100 s
of a flash crowd. Each variant replayed both on one thread, in turn, three times. All sent identical frames and proposals. Both traces are mostly
the start, with rankings that are not proved yet. A replay shows no delays.

Each row includes those above it. The figures are seconds in the CDN trace; the other trace differs where noted.

| Change | Thread's CPU | Of it, plans | Verifying and publishing | GC pauses | Allocated GB | Kept |
|---|---|---|---|---|---|---|
| None (64d0bfa) | 36.8, 34.0, 31.3 | 13.3, 12.6, 11.6 | 5.0, 4.1, 4.0 | 16.4, 14.5, 10.7 | 32 | |
| Adopt pending plans once for each new plan | 33.4, 31.6, 29.3 | 9.8, 9.4, 8.4 | 4.8, 4.5, 4.5 | 15.6, 14.6, 11.7 | 24 | Yes |
| Keep pending plans only encoded | 32.8, 29.9, 30.5 | 10.2, 8.9, 9.5 | 4.4, 4.6, 4.2 | 9.0, 7.8, 6.8 | 26 | Yes |
| Search for blocking sites only when an answer names them | 32.7, 31.9, 28.6 | 10.3, 9.6, 8.2 | 4.8, 4.8, 4.3 | 8.6, 7.6, 6.1 | 26 | No |
| Share positions between publications, and compare answers without copies | 32.8, 31.1, 28.3 | 10.9, 9.6, 9.4 | 3.9, 3.8, 3.3 | 10.2, 8.2, 7.1 | 26 | Yes |
| Keep the unreachable sites' sums between verifications | 33.0, 32.2, 26.5 | 10.2, 10.2, 8.2 | 4.3, 4.1, 3.1 | 9.2, 7.4, 5.5 | 25 | No |
| Load no labels for a ranking over all sites | 32.3, 30.9, 28.4 | 11.1, 9.8, 9.9 | 3.3, 3.5, 2.8 | 8.3, 7.3, 6.4 | 25 | Yes |
| Find handles in open-addressing tables | 30.0, 27.4, 25.7 | 9.9, 8.2, 7.5 | 3.3, 3.1, 2.9 | 8.8, 6.5, 6.5 | 23 | No |
| Compare rules without loading estimates | 31.0, 28.5, 26.1 | 9.9, 9.2, 8.0 | 3.4, 3.2, 3.1 | 9.3, 8.0, 7.2 | 23 | No |
| Cache the draft until the next commit | 27.0, 23.4, 23.7 | 5.9, 4.5, 5.4 | 3.6, 3.0, 3.1 | 18.3, 10.6, 13.1 | 16 | No |

The rejected changes are commits between 64d0bfa and this entry, which later commits remove.

- **Blocking sites.** An overloaded leader's answer is blocked, so it names them anyway.
- **Unreachable sites' sums.** No gain in either trace, and the simulator's runs changed, probably through the order of key ids.
- **Open addressing.** It is quadratic in keys with equal hash codes, where `HashMap` builds trees. That is not worth a tenth of the plans' time.
- **Rules without estimates.** Slower in this trace, and within the noise in the other.
- **Cached draft.** It survives young collections. In the other trace, pauses rose from 7.7-11.4 s to 10.0-14.2 s.

The CDN trace on four threads, starting from the kept changes and open addressing:

| Change | Protocol thread's CPU | All threads' CPU | GC pauses | Kept |
|---|---|---|---|---|
| None | 18.2, 18.2, 18.8 | 25.6, 26.0, 27.0 | 5.1, 5.1, 4.4 | |
| Build plans in parallel by site | 15.8, 15.9, 15.9 | 25.9, 27.1, 27.3 | 5.8, 5.1, 4.6 | Yes |
| That and the cached draft | 15.4, 16.1, 15.1 | 24.3, 26.5, 24.0 | 7.5, 6.4, 5.4 | No |
| That and `-XX:MaxNewSize=1536m` | 16.1, 16.1, 15.4 | 27.1, 28.0, 26.7 | 5.4, 4.7, 3.6 | No |

The second wrong guess was that the work for each site in each batch was large. Capturing the state for readers took 1.0 of 34 s, so it is
still done in full. Skipping the labels took it to 0.7 to 0.9 s.

## Complete runs
```sh
benchmarks/coordinator --dir DIR --sites 3200 --modelled-objects 1500 --reads 100 --connections 10 --seconds 10 \
    --cdn --cdn-rankings hot steady,steady
```
The flash crowd has `--flash-crowd` and four phases instead. Sites and replicas shared 14 cores on the busy machine, without loss. Old (64d0bfa) and new ran
alternately, only twice each. The start includes issuing the certificates, about 10 s. No version that was read was wrong.

| Traffic | Version | Start, s | Protocol thread's cores | Leader's cores | Longest delay, s | Peak GB |
|---|---|---|---|---|---|---|
| CDN, two rankings | Old | 39, 35 | 0.45, 0.44 | 1.9, 1.8 | 3.9, 2.5 | 3.5, 2.7 |
| | New | 41, 32 | 0.37, 0.42 | 1.5, 1.7 | 2.0, 3.1 | 2.4, 2.3 |
| Flash crowd | Old | 34, 24 | 0.46, 0.50 | 1.8, 1.9 | 9.2, 4.3 | 3.4, 2.3 |
| | New | 62, 27 | 0.42, 0.45 | 1.8, 2.1 | 6.4, 6.9 | 3.2, 2.4 |
| 400 sites, side by side | Old | 14, 14, 10 | 0.054, 0.052, 0.039 | 0.62, 0.57, 0.44 | 1.3, 1.3, 1.2 | 0.57, 0.59, 0.55 |
| | New | 15, 13, 11 | 0.052, 0.037, 0.036 | 0.53, 0.54, 0.43 | 1.4, 1.2, 1.2 | 0.55, 0.56, 0.63 |

The new version's first flash crowd shared its cores with tests, and was stopped after one phase. The protocol thread has about a tenth less work.
Neither the start nor the delays improved measurably, so the targets are not met.

## Against 15f7ca6
Whether the leader has become slower is not settled. That release refuses wire version 3, so only its own benchmark can drive both.
With it, neither had a live answer within 80 s at 3,200 sites, after 23 s of the protocol thread for the release and 21 s for 64d0bfa.
Side by side at 1,600 sites they used 56 and 50 s in 150 s, and only 64d0bfa finished the warm-up. Each is one run, in wire version 2.

## Not tried
One encoded plan for sites with equal handles, and coding key names in parallel. A fixed young generation of 1 GB cut the pauses during
the start at 4,000 sites from 2.6 to 0.9 s in one run, for 430 MB, but the start took 27 s either way. It was not tried in a flash crowd.
