# A site that lost its labels deleted a ranking's counts

**Found by** a model listing the documented exceptions to the promises, and one testing sites that lose labels.

**How it showed.** A site acknowledges events for a regional ranking, and restarts with other labels before it reports them. They were never counted.
Its reported events left the ranking when the labels returned, and the final answer of the period in which it left excluded it.

**Cause.** The new labels were in the first hello, and the site deleted the ranking's counts on the reply.

**Fix.** The site keeps the counts of each ranking that it has counted, and goes on reporting them. While its labels do not match, a batch adds nothing to
them, as if a `where` condition had filtered it. So an answer still needs only one range of positions for each site, and regained labels resume the counting.
The registration, the hello and the replicated state name these rankings by id, so a rebuilt cluster learns them too. Selecting them by the former labels
would have added rankings that were created later. A log record names the rankings of its batch, so a replay and a mirror need no labels. A merged site's
rankings follow from its registered merge.

**Also found.** `PeriodCloser` chose the sites that must be reachable for new time zone rules by their labels alone. That omitted such a site, and one that
was reset in a rebuild before its labels were known. It now takes the sites that the ranking lists.

**A replaced attempt** saved only the unreported events. Such a process first had a session with the previous labels, and acknowledged nothing in it. The leader confirmed it when each ranking
that it left had stored a certificate of this process, and that was proved or had not improved for 10 s. Comparing watermarks was rejected, because that of a
ranking at its total limit need not advance. Waiting for the proof without a timeout would let one lost site stop another's ingest.

Its first version waited at most 10 s in all, and took a published answer with the same watermark for the proof. A model testing it blocked
a ranking for good in both ways: with a backlog on a link of 32 kbit/s, and with a site that was restored from its mirror and so sent all its keys again.

The simulator then found that a reply to the hello with the previous labels could arrive after the change. The site took its number of streams for
a malformed frame, and closed the link.

**Cost.** The site stays in the ranking until that is deleted: it keeps the counts, parses the ranking's fields and sends its keepalive. Its outage degrades
that ranking and delays its final answers. Leaving once a window is empty was not built, because the final answer of that period would exclude the site.
`first` and `watermark` no longer suffice to recount such a site: the checkers also need the labels of the process that saved each batch, and the load
tools do not have them. The hello, `Open`, the snapshot and the registration of version 4 have one more list. A site of release 0.3 still deletes its counts.

**Tests.** `LabelChangeTest`, `CurrentViewIT`, `ClosedPeriodIT`, `PeriodCloserTest`, the simulator's P2 and P3, the promise check's `labels`, and the scenarios `regional-rankings`,
`labels-lost-with-unreported-events` and `former-member-is-merged`.

**A bug of the fix,** found by a model testing it: a merge counted as complete only once the receiver had reported it in its retained rankings too, to which no merge adds. The inner site of two nested merges
thus stayed active after a rebuild (the scenario `nested-merge-into-former-member`).
