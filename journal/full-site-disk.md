# A site that frees its own disk

## Problem

Deleting a ranking needs a log record, then a spill record, then a snapshot, and only then were files deleted. On a full disk the first step
ended the process, and the restart waited for space. Expiry had the same dependency.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Space for the records | A file of 1 MiB that shrinks by 64 KiB when one does not fit | Releasing it whole: in a test, another writer took it all before the deletion came. Refusing events while a whole snapshot would not fit: that wastes up to 2 GB, and other processes ignore it |
| Deleting runs without a snapshot | Replace each with an empty run of the same name | Tolerating missing runs in recovery: a replayed spill could then save a snapshot that hides a real loss |
| A spill that waits for space | It drops the parts that have been deleted or have expired since | Writing them first, which was the usual state of a full disk |
| A registration that still cannot be saved | No session until it can | Adopting it in memory: the generation and the version era must be durable first |

On a real site with a 24 MB tmpfs, filled to the last byte by another writer, creating a ranking and a restart now both leave it `live`, and
deleting the large ranking freed 23.9 MB within 7 s. Release 0.2.0 stayed stale with 0 bytes free.

## Deleted keys and mirrors

Segments were retained for a mirror that was down, and were checked again only at the next snapshot, which an idle site never writes. They
are now checked every second, and retained for at most 20 s after a deletion.
