# A failed write empties `raft-meta`, and the replica does not start again (open)

- **Found by:** a model testing the operator's tools. Release 0.3 has it too.
- **Symptom:** a first start has 12 KiB free, or a replica reaches a quota during an election. Every later start exits with "Failed to parse 'term' from properties: {}".
- **Cause:** Ratis writes that file with `AtomicFileOutputStream`, which [renames after a failed write](failed-first-write-leaves-empty-file.md).
- **Rejected:** deleting an empty file that has no log beside it. A replica votes before it has a log entry, so that state does not prove that it gave no vote,
  and it could vote twice in one term.
- **Workaround:** an empty data directory, as in [operations](../../docs/operations.md#replicas).
- **Test:** the expected failure `operator/failed-write-empties-raft-meta`.
