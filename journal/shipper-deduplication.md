# Counting a shipper's retried batch once

## Problem

Vector and Fluent Bit resend a whole batch after a timeout, send batches concurrently, and cannot set a header for each
batch. Identical lines are legitimate, so content cannot identify a retry. Dropping a new line is worse than counting a
retry twice, because nobody can notice it.

## Options

| Option | Why not |
|---|---|
| Hash of the body | Two batches of identical lines are legitimate |
| High-water mark of (path, `offset_key`) | Concurrent batches arrive out of order, and the earlier one would be dropped |
| Ranges of (path, `offset_key`) | Rotation restarts the offsets under the same path, so the new file would be dropped. Neither shipper's record identifies the file |
| The same, with the line's minute in the source | Still drops lines when a quiet file rotates, and adds 1,440 sources a day for each file |
| The same, ending each range after the line's bytes | CRLF and replaced invalid UTF-8 change the length; a range that is too long covers the next line |
| The same, ending each range at the next record of the batch | Drops records if a sender ever interleaves one source over two batches |
| **A random source for each run of the shipper, and consecutive record numbers** | Chosen |

The first plan was to use the shippers' own `offset_key`, with no script. The rotation case ruled it out.

## Decision

A Lua script, which both shippers can run, stamps records before they are buffered. A (source, offset) pair is never
reused, so no line is wrongly dropped, and acknowledged batches merge into one range for each run. Senders whose files
have unique names can use byte offsets with an explicit `length_field`; the site never guesses a length.

An invalid record would leave a gap in the ranges, and 4,096 gaps would expire a batch that is still being retried. The
parser therefore extends the previous event's range over it.

What remains: lines that a shipper reads again after its own crash count twice. The script's cost in the shippers was not
measured, as neither shipper was run.

## Revision: the examples lost lines

Reading both shippers' sources showed that the examples broke the rule above. Neither program is packaged by Debian or
conda-forge, so they were still not run.

| Shipper | Fault | Change |
|---|---|---|
| Vector | `LogEvent::into_lua` discards the event's metadata, and with it the finalizer. The file source then takes the line as delivered, and a crash before the disk buffer loses it | No Lua transform |
| Vector | The default retry strategy drops a batch on 401 and 403 | A custom `retry_strategy` |
| Fluent Bit | Without `read_from_head`, a file that is not in its database at start-up is read from the end | On |
| Fluent Bit | A retry waits for a random time of up to 2,000 s. A backlog then arrives in random order, which left more than 4,096 gaps, and the site skipped uncounted records with 200 | `scheduler.cap 3`. The site no longer forgets a range |
| Fluent Bit | Any 4xx status but 408 and 429 drops the chunk | Cannot be configured; the example says so |

Vector's `remap` keeps the finalizer but has no state, so it cannot number records. The stateless stamps all fail:

| Stamp | Why not |
|---|---|
| Path and `offset_key` | Drops lines after a rotation, as above. It is exact if file names are never reused |
| The same, with the second of reading in the source | Still collides when a small file rotates, and adds 86,400 sources a day |
| A UUID, or the time in nanoseconds, for each record | No two ranges merge, so the site would store one for every event |

So the Vector example loses nothing, and counts a batch twice if its reply is lost.
