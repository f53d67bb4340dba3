# The simulator's operator acted before the sites had returned from a rebuild

- **Found by:** a model reviewing changed tests, with `--faults NAT_RESTART`, in seeds 120, 138, 689 and 910 of 1,000.
- **Symptom:** two merges were refused because a site had not connected. One answer listed a merged site as `log-...`, and one listed a reset
  site, stale and without events, in a ranking whose labels it never had.
- **Cause:** all four runs have a low limit on entries, at which a ranking need not have an answer. So the wait for a live answer after the
  rebuild returned at once, and the next phase began 5 s later. A site whose NAT had dropped its links was still reporting in datagrams to the
  erased leader. The product did what the manual says of a site that has not connected since a rebuild, and every count was right.
- **Fix:** the phase also requires every site to connect within its 30 s, and lasts until 2 s after the last one. No check was removed. A run
  changes only if a site connects in the phase's last 2 s or later. Seeds 1 to 1,000 pass with that fault.
- **Failed attempt:** without the 2 s, seed 689 took the late site's first session for a restart by a change of the catalog.
- **Cost:** none.
- **Test:** `SimulationTest.operatorWaitsForEverySiteAfterARebuild`.

## The same fault after a merge

One seed failed with "P4 delay": a sliding window said `resolving`, 10 s behind, after a merge at a low limit on entries.

*Wrong guess:* that the window's rounds at the limit were slow. The trace shows one round, 4 ms old at the failed check. Wrong clocks had moved the source's window ahead, so
the receiver took it only with the operator's third command, 10 s after the first. Until then the stopped site blocked the ranking, which said so.

The deadlines start when every ranking has the merge, but that wait also ended for a ranking that named `state_limit`. The prefix shows a merge at the limit too, so the
wait now exempts only a ranking without any answer. That adds a deadline of 30 s for merges at the limit. `LivenessTest` fails without the change.
