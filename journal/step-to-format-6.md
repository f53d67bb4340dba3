# The step to format 6

## Problem

The fixes of this release add fields to hellos, the catalog, commands and snapshots, and change what some commands do. A cluster of 0.5.0 that has crashed has a
snapshot and a log of format 5, with a different split between the two on each replica. It must open whole.

## Options

| option | result |
|---|---|
| A frozen copy of the state machine, as for formats 1 to 4 | Exact. That copy has 9,100 lines, and format 5's state machine is larger. Not built |
| Read format 5 with the live state machine, and go on | No new code. But replicas replay different suffixes under new rules, so they could publish different answers under one version. Not built |
| **Replay with the current state machine, then import** | Chosen: about 130 lines. No reader sees the replay, and all replicas load one leader's result through the chunks that the importer has already |

## What the replay must keep

- **Effects.** A command that 0.5.0 has confirmed must not be refused by a later rule. `ReplayedStateTest` replays the log of each of 0.5.0's text scenarios, from its start and from
  each of four snapshots, and compares rankings, sites and certificates with that release's own snapshots.
- **Refusals.** A ranking's id is the catalog's version, so a command that 0.5.0 refused must stay refused. The fix of the time to live first broke that: it accepted a removal that an outage had suspended.
  No recorded scenario has an outage, and a tester's remark on queries led me to it.
- **Versions.** New rules can publish fewer versions. That matters only after a clock was ahead, when a version is the last one plus one. An entry raises a version by one or to the wall clock, so the
  replay keeps that bound, and the next version exceeds it.
- **The comparison of hellos.** The import of formats 1 to 4 forgot which versions the sites had been told. Keeping those made every site a voter after a restart of all replicas, although a site of
  0.5 cannot report. So an imported site is compared, and votes only after its first session.

## A case that I first missed

A log can hold entries of format 4, then 0.5.0's own import, and then entries of format 5, if 0.5.0 took no snapshot after its import. The last chunk therefore goes through the same path as a snapshot
from disk, and can begin the old phase again. A replica reports the new format only after a command of that format, so 0.5.0 can still open a directory that 0.6.0 has only read.

The archive of 0.5.0 first had each node's `volatile-record-id`. The second test that opened it then found the first one's record in `/dev/shm`, and rightly took its disks for a backup.

## Cost

The upgrade is that of 0.5.0: all coordinators together, with 503 during the import, and then the sites. Rates start again, because the import has no trends.
