# Spills kept rankings blocked under a small memory limit

- **Found by:** a model testing the site's storage.
- **Symptom:** with `--memory-limit 16MiB`, five rankings and Zipf traffic, the site spilled about 15 times a second, and `default` was `blocked` in
  60 of 60 reads.
- **Cause:** a query keeps the tables of a finished spill in memory. They counted as a full table, so the site spilled the new, nearly empty one, and
  retained a fixed fraction of it: often no key at all. The first guess, that this fraction ignores k, was only a part: a trace showed spills of 0
  keys with 4.3 MB in use.
- **Fix:** no spill starts for lack of memory until those tables are freed, and ingest waits at the limit meanwhile. Each ranking also retains its 4k
  largest keys, within a quarter of the table. The same load then had 66 spills in a minute, and 60 of 60 reads were `live`. The two changes were not
  measured apart.
- **Cost:** the sender of that run got 533 of 600 planned batches through, and one 429.
- **Tests:** `SpillRetentionTest`.
