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
