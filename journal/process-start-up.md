# Start-up time and memory of a node

## Problem

Every fault costs a restart, and tests put hundreds of nodes on one machine. A site took 1.4-1.7 s and about 3 CPU-seconds to
its first acknowledgement, and a coordinator 8 CPU-seconds to its first answer. Nearly all of that is loading and verifying
classes.

## Method

A cluster of one coordinator and one site, both nearly empty. The node was killed and started again with each variant in
turn, three times. Times run from `exec` to the first acknowledged batch or served answer; memory was read 1.6 s later.
OpenJDK 17.0.15, 32 cores of an AMD EPYC VM that other jobs kept at a load average of about 26. Cells are the range of three runs.

## Class-data sharing (CDS)

| Site | Wall, s | CPU, s | Resident, MB | Private, MB |
|---|---|---|---|---|
| The JDK's own archive only | 1.42-1.66 | 2.64-3.10 | 102-104 | 77-80 |
| Dynamic archive (`ArchiveClassesAtExit`) | 0.91-1.10 | 1.77-1.86 | 96 | 70 |
| Static archive from a class list | 0.83-1.14 | 1.71-1.89 | 96 | 70 |
| Static, `ArchiveRelocationMode=0` | 0.86-0.99 | 1.72-1.87 | 96 | 56 |

| Coordinator | Wall, s | CPU, s | Resident, MB | Private, MB |
|---|---|---|---|---|
| The JDK's own archive only | 2.47-2.62 | 7.86-8.12 | 213-226 | 185-198 |
| Dynamic | 1.59-1.99 | 5.45-5.94 | 165-182 | 132-149 |
| Static | 1.44-1.69 | 5.56-5.68 | 174-184 | 142-151 |
| Static, `ArchiveRelocationMode=0` | 1.57-1.60 | 5.62-6.09 | 176-185 | 120-129 |

- **Wrong guess:** a static archive would be clearly faster, because a dynamic one leaves out picocli's Java 5 class files. The
  difference is within the noise. Static was chosen for another reason: its class list is written as the node runs, so it does not
  depend on how the training run ends, and the archive is made by a separate process whose exit code can be checked.
- **Surprise:** the archive hardly lowered private memory. The JVM maps it at a random address and patches the pointers in it,
  which copies the pages. A fixed address saves another 14 MB a site. `cluster` uses it, since its nodes share a machine;
  `bin/edgetopk` keeps the random address, since a lone node has nothing to share with.

### When to create the archives

Training and dumping took 20-27 s on a 2-core machine.

| Option | Verdict |
|---|---|
| In every build by `bin/edgetopk` | No. A first `demo` would wait 20 s in order to save a few |
| In the release archive | No. An archive is valid for one JVM build |
| Written by a node when it exits | No. The launcher `exec`s the JVM, so nothing is left to rename the file into place, and a starting node could map half of one |
| **A command, `cds`, which `cluster` also runs for 100 sites or more** | Chosen |

## Modelling one command only

Picocli reflects on every subcommand at start, which loads the classes of all their options. `Main` now adds only the command
that the first argument names. `site --help`, alternately, without an archive: 0.58-0.70 s and 1.29-1.39 s of user CPU before,
0.43-0.55 s and 0.85-0.91 s after. The tables above include this change in every row.

## The jar that runs is a copy

Maven rewrites `cli/target/edgetopk.jar` during a build, and a JVM loads classes from its jar for as long as it runs. The launcher
therefore copies the jar to `target/runtime/` and replaces that copy by rename, under a lock. A rebuild then leaves a running
cluster alone, and commands that start together share one build.
