# Sites hold their cuts after the planner has stopped

- **Found by** the simulator, in seed 9608 of release 0.3.0: `resolving` for over 30 s, with 960 nearly tied keys and a capacity of 939.
- **Cause.** A watch list takes three quarters of the capacity where keys become dormant. Two lists that each held a part of the unproved keys
  alternated, and the planner stopped at the repetition. No site was full, so the reason was `resolving` and the sites held their cuts. Later
  traffic could not end the block.
- **Fix.** The planner releases the cuts when its list is full or repeats, and does not hold the same counts again. At feature level 4, a site
  that is full apart from its reserve gives the reason `state_limit`.
- **Failed attempts.** Over 800 generated cases did not show it, although many had ties beyond the capacity. It took a ranking that was proved first,
  since a first burst leaves the reason at `state_limit`, and a capacity near 939, since a site counts as full within 65 entries.
- **Cost.** A ranking that is blocked for 2 s with a site in the last quarter of its capacity can say `state_limit` although a round then proves it.
- **Test.** `WatchListCapacityTest.tiesBeyondWatchCapacityGiveStateLimitAndReleaseCuts`.
