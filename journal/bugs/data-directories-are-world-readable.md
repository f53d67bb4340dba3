# Every local user could read the data directories

- **Found by:** a model reviewing the operator's documents.
- **Symptom:** under the usual umask of 022, the logs and snapshots of every node were readable, with keys that can be client addresses.
- **Cause:** only the shipper chose a mode, and only for a directory that it created.
- **Fix:** `PrivateDirectories` gives mode 0700 to each data or state directory that other users can enter, at every start. It leaves a directory with
  the sticky bit or another user's files alone, and warns, because `--data-dir /tmp` must not lock others out. For that case `bin/edgetopk` removes
  the permissions of others from the umask of a node.
- **Cost:** a backup job of another user needs a group, with mode 0750, which is kept.
- **Tests:** `FileDiskTest.directoryBecomesPrivateUnlessItIsShared`.
