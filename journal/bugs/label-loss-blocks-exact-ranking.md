# A site that loses its label can block a regional ranking with exact counts (open)

**Found by** a model testing sites that lose labels.

**How it showed.** A site restarted without its label. A new key then took rank 1 at another site, and the ranking stayed `blocked` by the first site, which was running.

**Cause.** The site deletes its counts once the present top k is proved. Its last certificate only bounds the keys that it lacks, so their counts can never be exact.

**Why it is open.** No fix was attempted. A certificate with every key does not fit the limit on entries, so the site would have to keep its counts and go on answering
for a ranking that it has left. That is a change of design. The answer is flagged, and is not wrong.

**Test.** `checks/known-bugs/operator/label-loss-blocks-exact-ranking`, which is expected to fail.
