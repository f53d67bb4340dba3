# A replica without a majority keeps a deleted ranking's keys (open)

**Found by** a model that listed the known ways to break the promises.

**How it shows.** Two replicas of three fail just after a deletion. The third has the keys in its log after more than a minute.

**Cause.** The erasure needs a snapshot after the log's last entry, and so a commit.

**Why it is open.** The replica has acknowledged entries whose fate it cannot learn without a majority, and Raft forbids it to drop them. Reports that were under way at the deletion can be among them,
with their keys. So no design erases every key in every such run. The keys in committed entries could go, but they share a segment with the uncommitted ones, and Ratis cannot split a
segment while it runs. Closing the segment at the deletion would only shorten the time in which a failure leaves keys. Neither was attempted.

**Test.** `operator/deleted-keys-remain-without-majority` in `checks/known-bugs`.
