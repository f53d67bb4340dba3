# Where the shipper's state lives, and what it holds

## Problem

A site counts a batch once if it is resent with the same producer, sequence and body. So after a crash the shipper must
produce the very same bytes again, and must know which lines they covered.

## What to save

| Option | Verdict |
|---|---|
| No state: derive the producer from a hash of the file, cut batches at fixed offsets | Rejected on paper. It needs no directory, but a growing file has no fixed last batch, a new version or `--key` changes the bodies, and two distinct files with equal content count once |
| Save the byte range of the pending batch, and parse it again | Rejected on paper. Rotation can delete the range while the shipper is down, and the options can differ at the restart |
| **Save the pending body with its sequence and the position after it** | Chosen. Recovery is "resend, then continue", whatever has happened to the input |

The cost is one file write and two syncs a batch. With the state in memory instead of on disk, 6 million keys took 5.3 to
6.2 s instead of 6.8 to 7.4 s (three alternating runs, on a machine with a load average of 70 on 32 cores).

With `--follow` the log itself is synced before a position in it is saved. Otherwise a power loss can leave the file
shorter than the position, which looks like a truncation and would count the whole file again.

## What identifies the state

- **The site's log id, not its URL or name.** The first thing that a new user does is delete a local cluster, start another
  on the same port and ship the same file. Keyed by URL, that would send nothing.
- **The path, not the content.** `cp a b; ship a b` might mean either once or twice. Equal lines are legitimate events
  everywhere else in the product, and "one path, once" can be stated in a line. The price is that `access.log.1` counts
  again if it was shipped as `access.log`; `--follow` is the answer to that.
- **One file and one lock for each path**, so that several processes can ship different files to one site.
- **Not the format.** Changing `--key` on a followed log must not count its lines again. The one real need, a first run with
  the wrong `--format`, is met by saving nothing when every line was rejected.

## A site that lost acknowledged batches

At first every 409 stopped the shipper, and the only way on was to delete the state and count the live file twice. A gap
proves that the site lacks the pending batch, so the shipper now warns and continues under a new producer id. A conflict
or a sequence that is too old means that the state is behind the site, and still stops it.

## Speed and memory

Three alternating runs of `benchmarks/clients --lines 6000000 --seed 7` on an idle machine, before and after two changes
made together. The first acts only on `--follow`.

| Change | Figure | Before | After |
|---|---|---|---|
| Pause 50 ms between polls unless there is a backlog | Lines per CPU-second at 200,000 lines/s | 555,000 to 611,000 | 617,000 to 623,000 |
| | Median age of the oldest unsaved line | 35 to 37 ms | 49 ms |
| Serial collector with a 24 MB young generation | Peak resident MB, combined log | 263 to 270 | 136 to 140 |
| | Peak resident MB, JSON log | 817 to 1,245 | 166 to 184 |

The pause was expected to save far more than 5%. Without it the syncs evidently paced the loop already. It stays because it
bounds the syncs on the edge machine's log disk to 20 polls a second, whatever that disk's speed.

Batches of 4 MiB instead of 1 MiB gained nothing (7.3 to 9.0 s against 6.8 to 7.4 s, on the loaded machine). Keys and
combined lines ship at nearly the same rate, so parsing is not the limit. One batch is in flight at a time, and its save,
its transfer and the site's commit run in sequence; overlapping them needs two pending batches in the state file, and was
not built, as the rate is five times what a site receives.
