# A restart without the peer that is down

## Problem

With one replica of three dead, restarting a second gave 503 on both until the third returned. A site with one dead mirror of two
did the same. Neither can tell its intact disk from a restored one, and in the second case only the dead peer has the latest
writes. An upgrade, a changed option or a crash during any outage so needed an operator's override.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A marker of a clean stop | It is in the backup too, and a crash leaves none |
| The inode or change time of the files | A volume's snapshot and `rsync --inplace` keep the inode, and after a kill the last change time is unknown |
| A counter in both the directory and a tmpfs | A copy of a running directory can have a new counter and an old log |
| Five replicas | They still help, after a reboot too. They are not the default, and a site has two mirrors at most |
| **The log's position in a tmpfs, written before it has any effect** | Chosen. No backup of a disk contains it, and a reboot deletes it |

`/dev/shm` needs no option: systemd's `PrivateTmp`, `PrivateDevices` and `ProtectSystem=strict` leave it shared and writable, and a pod's
containers keep it across their restarts. The file's name is random, so no other user can create it first, and an emptied data directory
inherits nothing.

## What the first design missed

- **The node may have run elsewhere since.** A machine is replaced, and the old one's service starts again: its record matches its disk, and both
  are old. A site needs nothing more, because the leader refuses a log without the last confirmed incarnation. A replica has no such authority, so
  its peers remember the id of its record. The replacement had to hear from every majority, and each probe makes a peer forget the other id.
- **Comparing the record with a replica's disk is unnecessary.** The record is an upper bound on its votes and acknowledgements, which is what a
  [fence](restart-gate.md) is. So a restored disk on the same machine is safe too, and no kill between a write and its record can void the proof.
- **Recording only when an entry is applied** misses a leader that sends its commit index first. Every message that leaves the process is recorded.
- **A site's unfinished start proves nothing.** It would otherwise skip its second round by restarting.

## What remains

A virtual machine that is restored with its memory brings the record back. The record has the boot time, which moves once the clock is corrected, so
only a start before that correction is deceived, and only while the peer with the later writes is down. A snapshot of a running process was never detected.
A step of the clock by a second or more also moves the boot time, and so costs the next restart its proof.

## Rules in release 0.5

A replica writes its term and its last synced entry to a file in `/dev/shm` before any message leaves it or any command has an effect (`FenceRecord`).
No backup contains that file, so it bounds the replica's votes and acknowledgements even if the disk is restored. The file is private, locked,
and named after a random id in the data directory's `volatile-record-id`. A mirrored site has one too.

| Event | The next start |
|---|---|
| The process or its container restarts, also on a restored or moved directory | Has the record |
| A reboot, another machine, an empty directory, or a step of the clock by a second | Gets a new record |
| The file has another owner or mode, a running process has it, or `/dev/shm` is no tmpfs | The same |
| The replica has run with another record since | Ignores it. Every probe names the caller's record, and that run had to probe a member of every majority |
