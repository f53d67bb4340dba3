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

## Rules in release 0.5

| Failure | Result |
|---|---|
| The log cannot be written | The partial frame or segment is removed, and batches get 503 until a write succeeds. |
| The new keys of a batch, uncompressed, exceed the free space | Only that batch gets 503. If a write of over 1 MiB of keys fails anyway, as under a quota, a spill drops them, and smaller batches fit again. |
| A snapshot or a run does not fit | It waits for space. Ingest continues up to the memory limit, then gets 503. |
| A registration, a window's start or a spill cannot be logged, or a copy-on-write file system has no space for the commit mark or the rewrite at a start | The `reserve` shrinks to make space. Batches get 503 until 2 MiB are free and it is whole again. |
| Even that does not help | The window keeps its start, which the answer shows. Without its registration the site has no session, and is stale. |
| The disk is full when a ranking is deleted or runs expire | Those runs are replaced by empty ones at once, and a waiting spill leaves their counts out. Keys that are still in the log need space for a snapshot of the other rankings. |
| A merge of runs does not fit | It waits for space. Lookups read more runs. |
| A read fails, a sync of the log or the directory fails, or the commit mark cannot be written even with the `reserve` | The process exits, and the next start recovers. |
| The disk is full at start | The site deletes unfinished files and shrinks the `reserve`, then waits until it can write 64 KiB. Batches and `/readyz` get 503 with the cause. It does not report before its incarnation is saved, so it is stale meanwhile. |
