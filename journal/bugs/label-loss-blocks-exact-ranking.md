# A site that loses its label blocked a regional ranking with exact counts

**Found by** a model testing sites that lose labels.

**How it showed.** A site restarted without its label. A new key then took rank 1 at another site, and the ranking stayed `blocked` by the first site, which was running.

**Cause.** The site deleted its counts once the present top k was proved. Its last certificate only bounded the keys that it lacked, so their counts could never be exact.

**Fix.** A certificate with every key does not fit the limit on entries, so the site keeps its counts and goes on answering plans.
[label-change-drops-unreported-events.md](label-change-drops-unreported-events.md) has the design and its cost.

**Test.** The scenario `label-loss-in-exact-ranking`.
