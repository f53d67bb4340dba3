# Attributing rotated files, with a model of several logs

## Problem

For the third release, plain use of logrotate made `ship` miscount without a message. `RotationModelTest` had missed it: it follows one path, and its scans are atomic.

## The model

`SeveralLogsModelTest` runs single system calls of logrotate before the shipper's own file accesses. Its first version failed 80 of 120 histories on 0.5.0.

| Way to interleave | Result |
|---|---|
| A delegating `FileSystemProvider` | Not built: the table's paths and the watch service come from the default provider |
| A hook in `FileStatus.read` | Not built: test code in the product, and it cannot run on 0.5.0 |
| **A security manager, whose `checkRead` runs a step** | Chosen. It can also deny root a permission. It needs JDK 17, or a flag up to JDK 23 |

## Which log a rotated file belongs to

| Option | Result |
|---|---|
| Any match of the glob | 0.5.0. Other logs count |
| `old/*` supplies only a directory for logrotate's names | Not built: it drops schemes that work today |
| The shortest log name; learn one other name from a member | Built first. A model testing it found two silent losses and a needless hold |
| **The longest known name. A wildcard's other matches count for a log that has used such names** | Chosen. An unfollowed name with a date is no neighbor, as it can be a rotation with parts |

## Wrong guesses that the model found

- An empty file can be followed by its inode. ext4 reuses it at once, and two new files both have a birth time that equals their modification time.
- The descriptor of a vanished, empty file can supply its fingerprint at any time. Its archive had counted by then, in the same process or in another.
- A scan's live file is unchanged if it has its old end. An empty file has that after a whole `copytruncate`.
- An unreadable file has its old content. With birth times hidden by a patched build, 30 of 160 histories with an operator failed; 2 do now.

## Cost

`benchmarks/edge --seed 6101 --warm-up 20 --seconds 15`, alternately on four cores of a loaded machine, with every count exact:

| | 0.5.0 | With the synced checkpoints |
|---|---|---|
| Cores of `ship` | 0.102, 0.102, 0.102 | 0.112, 0.111, 0.104 |
| Oldest unsaved line, p50 | 75, 83, 82 ms | 79, 86, 76 ms |

nginx and logrotate ran four times with three logs, 30 rotations and 5 to 10 kills, on a state that 0.5.0 had begun. Three runs were exact. One held five lines that
equalled the start of the live file; its client repeated its URLs.

## What remains

- Seeds 2,000 to 2,999 failed in 10 of 2,000 histories. Four of the 1,000 without an operator held or missed a file needlessly. Of the others, four lacked lines without a flag, and two counted lines twice.
- A pattern that matches `access.1.log` follows it as a log. Without `--rotated`, 16 of 120 such histories failed. Taking these names for rotations would hold separate logs like `worker.1.log`.
- A lost state directory still counts files again. Stream ids derived from the content were considered and not built: a new directory is the documented way to count a file again, and two directories would then share a stream.
