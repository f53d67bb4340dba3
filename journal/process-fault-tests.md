# Fault tests on real processes and on separate machines

## Problem

The simulator runs neither Ratis, Netty nor a file system, and those are where a library's behaviour can differ from what the
code assumes. The tests in `cli/.../fault` run the packaged jar under load and check the clients' history. Only a run on
separate machines can add power loss and lost packets.

## Cutting links on one machine

| Option | Verdict |
|---|---|
| Network namespaces or firewall rules | Real packet loss, but they need root |
| A proxy on another port | Replicas advertise their addresses to each other, so traffic would bypass it, and it could not tell the senders apart |
| **A hosts file per JVM, which maps the peers to that node's own proxies** | Chosen. Each direction of each pair can be held or delayed, with no privilege and no hook in the product |

The kernel acknowledges what a proxy holds, so `TCP_USER_TIMEOUT` never expires behind one. The proxy closes the sender's socket
after 4 s in its place. These tests therefore do not show that the option is set; the runs on separate machines do
(`Connection timed out` about 4 s into each partition).

## On one machine

3 coordinators, 4 sites at 5,000 events/s, the `baseline` protocol, a load average of about 60 on 32 cores. All 19 scenarios
passed on their first run. One run each:

| Fault | Longest gap between fresh answers, s |
|---|---|
| Leader killed, twice | 1.9 |
| Leader paused, twice | 2.2 |
| Leader cut off from its peers | 1.5 |
| Leader receives nothing | 3.2 |
| One site cut off from the leader only | 3.9 |
| Every site link silently dropped | 6.1 |
| Every node killed and restarted | 11.9 |

Two faults outside the scenarios were found and fixed. A Raft port in use printed three stack traces. Two clusters that started
together picked overlapping free ports, since a port stays free until its node binds it; ranges are now reserved.

A later CI run, at a load average above 100, failed in the replica replacement. The new replica had installed the leader's
snapshot, whose membership did not include it yet. It then exited, and Ratis closes a candidate that is no member. A test that
withholds heartbeats at that point reproduced the exit. A joining replica now starts no election until its own log makes it a
member (`CandidacyGuard`). [Changing the membership](membership-change.md) has the later findings.

With every suite, `mvn verify` passed in 25 minutes on 2 cores that other jobs shared. The partition, disk-loss and mirror suites
were 10 of those minutes, so they now run with `-Psystem`, as in CI. Crashes and pauses stay in the default run.

## On separate machines

Eight VMs (AMD EPYC, traffic through tunnels that use their cores): 3 coordinators with 2 cores each, 4 machines with 2 cores and
3 sites each, and a load generator. 80 ms round trips between sites and coordinators. The sites of one machine had 2 mirrors
each, on two of the other site machines. Installed from the example configuration, with HTTPS and tokens, without class-data
archives. `load --workload mixed --seed 101 --rate 100000`: 1.2 million events/s in all, and 1.9 million in the flash crowd. A power loss
kills the processes and drops their unsynced writes.

**A first attempt** was void: `load` was given a token that the sites did not have, and the faults hit an idle cluster.

**Run 1 (`e1da8c7`) failed.** After a power loss on all coordinators, one of them did not start. Its snapshot was there, but the
checksum file still had its temporary name: Ratis renames that file without syncing the directory. The other two waited for it,
as the restart gate demands, so there was no further answer. None of the 166 earlier versions was wrong. No test on one machine
had shown this, because a killed process keeps its renames. Since `c8b1f8f` the checksum is written first and the directory is
synced. Ratis does not sync a snapshot that it receives from the leader either; that is now done when the snapshot is loaded,
and no run has cut the power at that moment.

**Run 2 (`11b1ddb` and that sync) passed:** 547 million events, all counted in the end, and 387 versions, all exact. The flash crowd began at
60 s. One run, so each figure is a single sample.

| At, s | Fault | Longest gap between fresh answers, s | Live again |
|---|---|---|---|
| 20 | Power loss on all site machines, restart after 2 s | 11.5 | 21 s after the restart |
| 55, 80 | Power loss on all coordinators, restart after 2 s | 9.4, 8.3 | 6.5 and 6.2 s after the restart |
| 110 | Leader killed | 1.8 | 1.1 s after the signal |
| 130 | Leader paused for 6 s | 1.7 | 1.2 s after the signal |
| 143 | 3 sites cut off for 8 s | 1.1 | 1.5 s after the heal |
| 160, 174 | A follower cut off for 6 s | 1.3 | See below |
| 188 | The leader cut off for 6 s | 2.1 | 1.1 s after the cut |
| 202 | 3 sites reach only one follower, for 12 s | 1.2 | 9.0 s after the cut, through a relay |
| 219 | 3 sites receive nothing for 7 s | 1.4 | 0.8 s after the heal |
| 235 | The machine of the 3 mirrored sites is destroyed | 2.5, with the other sites advancing | 26-34 s after the sites listened on a new machine; each copied 198-304 MB |

The weakest figures:

- In the first row, three to six JVMs started at once on 2 cores. Sites without mirrors took 3.6-5.0 s
  to open their logs, after 4-5 s of JVM start.
- A relay took 9 s, of which 4 s is the user timeout. The sites are flagged stale meanwhile.
- Cutting off a follower made one site stale for 6 s. Since the previous partition it had kept reporting through that follower's
  relay, although its direct link was back. Since `eb6adb8` a site leaves a relay for the direct link; this run was not repeated.

## The classes and their options in release 0.5

| Class | Faults |
|---|---|
| `CrashIT` | SIGKILL of a site, of the leader and of every node; SIGSTOP of a site and of the leader |
| `PartitionIT` | A leader cut off, one-way cuts, a site that reaches only followers, silently dropped links with and without a new UDP address, late reports. Linux only |
| `CoordinatorDiskLossIT` | A replica with an empty or old disk, every disk lost, a replica replaced under a new id |
| `SiteDiskLossIT` | A site with an empty or old disk, `sites retire`, `sites reset` |
| `MirrorIT` | Lost disks and processes of a mirrored site and of its mirrors |
| `WindowIT` | Crashes while windows expire, idle sites, a site lost for longer than a window, failover during create and delete |
| `StalledReadersIT` | Readers that accept nothing, of more responses than the heap holds |
| `ClosedPeriodIT` | Late events, a site that is down across the boundary, restarts and failover while a period closes. It recounts the final answer itself |
| `RankingsUpgradeIT`, `UpgradeMistakesIT` | The upgrade from the previous release: after a crash, with windows, history and an empty replica; and with each step tried too early. `SITE_JAVA` names another JDK's `java` for the upgraded sites |

`-Dedgetopk.fault.sites=N` and `-Dedgetopk.fault.rate=N` raise the load, and `-Dedgetopk.upgrade.answers=N` lengthens the stay in each
mixed state. `.ci/build-previous-release` names the previous release and builds it from the Git history. Each test logs its cluster's
directory, which has the nodes' logs and is kept after a failure.

The `Dashboard*IT` classes run each case in Chromium and in Firefox, with real pointer and keyboard input over WebDriver BiDi.
