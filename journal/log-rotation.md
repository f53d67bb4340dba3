# Following a log across rotations

## Problem

`ship --follow` must count each line once when files are renamed, copied, truncated and compressed, possibly several times
while it is down. Names shift, ext4 reuses a freed inode at once, and files can start alike.

## Options

| Identity of a file | Fails when |
|---|---|
| Inode | It is reused, or the content moves to a copy or an archive |
| First bytes | Files start alike, or are still empty |
| Modification time after a checkpoint | An old file gets late writes or is touched |
| **Inode, first and last KiB of the consumed part, and the rotated files present** | A new generation on the same inode begins with all of the previous one |

One resolver runs at the start and after every replacement or truncation, so there is no separate path for "rotated while
down". The running process only adds evidence: an open file's inode cannot have been reused.

## What the random histories found

The 19 scripted cases passed on the first run. A seeded test that interleaves appends, both kinds of rotation, compression,
late writes, single polls and restarts failed 10 of its first 60 seeds. Each cause was a wrong assumption:

| Assumption | Effect | Fix |
|---|---|---|
| An open file can be drained through its descriptor, whatever else appears | An unread file was also counted through its archive | A file without a fingerprint yields to new rotated files |
| Idle at the last read means drained | Late writes just before compression were lost | Compare the position with the size before closing |
| A cursor at offset 0 can trust its inode | The inode was reused by a copy in progress, which counted twice | Such a cursor cannot claim a copy of the live file |
| The first KiB is enough to recognise an open file's archive | One cursor took another generation's archive | Also compare the size in the gzip trailer, or else decompress |
| A cursor's start time is when its file was opened | It matched an older generation of equal head and size | Use the time of its first content |

For the fourth, preferring archives newer than the finished files was tried first. It made other seeds fail (7 of 500),
because it was one more guess and not evidence. Always decompressing would be exact, but stalls the live file for as long
as a whole generation takes to inflate.

Reading the fix of the third showed a case that the test does not generate: a copy that is still 0 bytes long was taken
for a new file. An empty rotated file is now ignored while the live inode is unchanged.
