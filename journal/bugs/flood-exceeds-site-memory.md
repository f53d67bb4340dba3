# A flood of single-use keys took a site past its memory limit

- **Found by:** a model measuring floods.
- **Symptom:** with a limit of 1,024 MiB and 90% single-use keys, a site had 1,263 MiB after 20 million events. Longer floods have taken 1.5 GB.
- **Cause:** the limit covered the tables and their deltas, and left a fixed 224 MiB for the rest. The heap grew to over 300 MiB, and the tables never
  returned a page, so the two peaks added up.
- **Wrong guess:** that bounding the dormant keys would do. The allocation profile has several sources: the ids of a tie, `LargestIds`, the cold counts' cache
  and a spill's transposed deltas, and the collector doubles what is live.
- **Fix:** the tables' share shrinks by the heap's size beyond 64 MiB, down to a quarter of the limit. Pages are reused from the lowest address, and
  unused slabs above the share are released.
- **Result:** one run each on four cores had a peak of 1,046 MiB in 75 million events at full speed, and of 1,026 MiB in 90 million at 200,000 a second.
- **Cost:** a site with a large heap spills earlier. 5 million recurring keys still cause no spill with 1 GiB.
- **Limit:** nothing bounds the heap itself, so one above about 600 MiB would still pass 1 GiB. It was 440 MiB at the end of the second run, and grew slowly.
- **Tests:** `HeapAccountingTest` and `SiteCommandTest`.
