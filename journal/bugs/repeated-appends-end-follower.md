# Copies of a slow append ended a follower

**Found by** a model testing the cluster on slow links.

**How it showed.** A follower had missed 2 to 5 MB, and `tc` limited the traffic to its Raft port to between 200 and 500 kbit/s. It exited in 2 of 8 runs, after 256 and 348 s, having received
15.8 MB for 5.5 MB and 13 MB for 3.2 MB.

**Cause.** Ratis rewinds a follower's next index at every `INCONSISTENCY` reply, also at those to requests that it sent before the previous rewind. Several such replies arrive together,
and each can queue the missed entries again. `ProgressWatchdog` counted no copy that was no longer than an earlier one at the same applied index.

**Wrong guess.** The append's timeout of 30 s. In the leader's log each rewind followed a refusal, and none followed a timeout.

**Fix.** The watchdog's timeout is suspended for 10 s after bytes of a large append or a snapshot have arrived, unless the log has changed since. A follower that appends and does not apply
thus still exits, and so does one that has received 32 MiB without progress. All of 5 runs caught up, three of them after 15 to 24 MB and 361 to 403 s.

**Failed attempt.** Suspending only those checks at which the count had grown. It grows by TLS records of 16 KiB, and a recovering replica checks every 100 ms, so 1 of 5 runs still exited.

**Rejected.** Smaller appends, since Ratis has one limit for an append and for an entry. Discarding the late refusals at the leader would remove the copies, but changes the traffic that Raft's
repair of a log depends on; it was not tried.

**Cost.** The copies remain, so such a catch-up took up to 4.6 times its bytes. A follower that refuses every append exits only after 32 MiB and 60 s.

**Test.** `ProgressWatchdogTest`.
