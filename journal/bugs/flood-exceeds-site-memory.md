# A flood of single-use keys takes a site past its memory limit

- **Found by:** a model measuring floods.
- **Symptom:** with a limit of 1,024 MiB, one run had 1,135 MiB after 9 million events, and another, with forced collections, 1,063 MiB
  after 20 million. Longer floods have taken 1.5 GB.
- **Cause:** the limit covers the tables and their deltas, and leaves a fixed 224 MiB for the rest. The search for keys at a tied border is on the
  heap, and is not charged. The pages of the tables are never returned to the system, so the two peaks add up.
- **Still open:** no fix was attempted. Charging the heap would help only if it grows before the tables have had their peak. A fix must also return
  pages, or bound the dormant keys and their reload in `LargeKeyFinder`.
- **Tests:** `checks/known-bugs/operator/flood-exceeds-site-memory-limit`, which is expected to fail.
