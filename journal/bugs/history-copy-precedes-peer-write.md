# A replica copied a minute's answers before its peer had written them

**Found by** `RankingsUpgradeIT`, once, under load.

**Symptom.** A restarted replica answered `?at=` with the sample of the previous minute, for one ranking of seven, while its peers had the right one. It stayed so.

**Cause.** A replica that starts from a snapshot cannot sample until it knows the time, so it merges its peers' files at that moment, once. The entry that
makes the time known also makes the peers write the minute's sample. The file times showed the race: the leader wrote that ranking first, and the replica
had merged all the others after the leader's writes. The replica ran 0.3, but this release had the same code.

**Fix.** Before a replica lists its files for a peer, it awaits a barrier, for at most 1 s, and then its pending writes. A replica that is not current skips the barrier, as it may have the only copy.

**Rejected.** Sending the requester's applied index would not help a requester of 0.3. Refusing the list after a failed barrier would let one lagging replica block its peers' history.

**Cost.** One log entry for each ranking and peer in a merge. The race remains if every peer that has the sample runs 0.3, or lags by over 1 s.

**Test.** `HistoryCopyTest.answerThatAPeerIsStillWritingIsCopied`, which covers the pending write. No test covers the barrier alone.
