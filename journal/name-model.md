# A model for names

## Problem

Names were 34% of the IP bytes of a start, and 33% of `live-channels`. They went through DEFLATE with the latest 4 kB of names as its dictionary or, in lists of up
to 24, through a prefix and suffix coder if that was shorter. The generator's names have 26.3 random bytes and took 31 to 33.5. Each frame also cost its
receiver 4 to 5 µs for the dictionary, and the leader decodes millions of names in a start.

## Options

| Option | Verdict |
|---|---|
| Zstandard, level 12, with the latest 128 names as its dictionary and no frame header | Better than DEFLATE only for long lists. In lists of 1, 8 and 100: 62.1, 34.7 and 29.1 bytes for the generator, and 24.8, 13.2 and 9.3 for the Apache log |
| Mixing several orders of context, bit by bit | Not built. Eight or more adaptive steps for each of 51 random digits, and a state that must be kept for each link or rebuilt for each frame |
| A prior trained on real logs | Not built. Public logs are small and old, and a CDN's paths are its own |
| **Fields, copied from earlier names or spelled by class** (`KeyListCodec`) | Chosen. Hashes and numbers take their entropy from the first name on, at four digits a step. Only the encoder searches |

The state is 4 kB of probabilities for each table that has carried a name: 8 kB for a usual session, and at most 16 kB, or 256 MB at 16,000 sites.

## Measurements

The 1,500 most frequent keys of each source, in that order, through `KeyNames`: the first 100 in one frame, and the rest in frames of 1, 8 or 100. Bytes for each name,
with the frame's header, old and new. The model was designed and its one parameter chosen on the first six. The last three were run only afterwards.

| Source | Length | First 100 | Frames of 1 | Of 8 | Of 100 |
|---|---|---|---|---|---|
| The generator's format | 64.0 | 33.7, **27.1** | 32.0, **27.9** | 31.0, **27.0** | 33.5, **26.7** |
| NASA's paths, July 1995 | 37.6 | 8.7, **7.3** | 12.0, **7.1** | 10.7, **6.2** | 8.6, **5.8** |
| A shop's product numbers | 3.6 | 2.1, **1.8** | 4.4, **2.9** | 3.4, **2.0** | 2.4, **1.8** |
| Random IPv4 addresses | 13.3 | 6.7, **5.2** | 8.4, **6.0** | 7.5, **5.1** | 6.6, **4.8** |
| Synthetic segments of 20 channels with UUIDs | 65.3 | 11.2, **7.8** | 12.0, **3.8** | 7.8, **2.9** | 5.3, **2.5** |
| 24 random bytes in Base64 | 39.0 | 26.6, **26.3** | 28.9, **26.6** | 27.9, **25.6** | 26.6, **25.4** |
| Held out: targets of an Apache log, 2015 | 38.1 | 13.1, **11.0** | 12.6, **9.7** | 11.8, **8.7** | 10.7, **8.3** |
| Held out: its referrers | 47.3 | 11.4, **8.9** | 19.2, **13.5** | 18.0, **12.6** | 15.1, **12.2** |
| Held out: its user agents | 96.0 | 19.0, **18.4** | 27.1, **18.3** | 23.8, **17.4** | 18.7, **16.8** |

The logs are NASA-HTTP from the Internet Traffic Archive (collected by Jim Dumoulin), Elastic's example log, and cache2k's trace Web12 (headissue GmbH).

CPU time for each name in µs, to encode and to decode, old and new. The best of 60 runs, on a loaded machine:

| Source | Frames of 1 | Of 8 | Of 100 |
|---|---|---|---|
| The generator's format | 23 / 5.4, **19 / 1.6** | 6.7 / 3.0, **3.8 / 1.1** | 1.9 / 0.7, **1.8 / 1.0** |
| The Apache log | 16 / 4.4, **21 / 2.7** | 5.1 / 2.2, **5.9 / 2.2** | 1.0 / 0.4, **3.6 / 2.2** |

So **long lists of text are three to five times as slow as with DEFLATE**, and short lists and hashes are as fast or faster.

In `benchmarks/wan`, with this change alone, at 24 sites, as the mean of seeds 7001 and 7002, which no tuning used:

| Bytes a second of a site | `one` | `live-channels` | `from-empty` |
|---|---|---|---|
| Names and locators, old and new | 19.0, 15.0 | 211, 191 | 371, 311 |
| IP bytes | 176, 166 | 637, 632 | 1,083, 955 |

A start gains twice, because its frames are sent twice. `live-channels` has mostly locators, and its total varies more between seeds than the gain.
`KeyNames` also estimates a frame's size from the ratio that it has measured, where it assumed 0.6.

## What gave little

- More known names. With 16, 64, 128, 256 and 1,024, NASA's paths take 9.7, 7.7, 7.1, 6.8 and 6.6 bytes one by one. The encoder indexes them for each frame, at about 0.15 µs each.
- A binary coder without branches: no change in time.
- The first encoder looked for a better source in every field, and so compared a long match once for each of its fields. A test with 8 kB keys took 28 s.

## Rules in release 0.5

A key's bytes cross a link once for all rankings and both directions, and after that its number does (`KeyNames`). Only the frames
of one direction and lane are in order, so each of those four has its own table. A sender refers to a table's latest 2,048 keys; the
receiver keeps twice as many, for frames in flight. Keys over 256 bytes get no number. A number is not a hash: one that the receiver
lacks ends the session, and a new session starts with empty tables. Locators get no number.

A new name copies fields from its table's latest 128 names, and spells the others as text, numbers or hashes (`KeyListCodec`). The probabilities adapt,
in 4 kB for each table that has carried a name (`NameModel`), so a receiver must decode every frame of a lane, in order.
