# A site that lost its labels deleted events that it had not reported

**Found by** a model listing the documented exceptions to the promises.

**How it showed.** A site acknowledges events for a regional ranking, and restarts with other labels before it reports them. They were never counted.

**Cause.** The new labels were in the first hello, and the site deleted the ranking's counts on the reply.

**Fix.** Such a process first has a session with the previous labels, and acknowledges nothing in it. The leader confirms it when each ranking
that it leaves has stored a certificate of this process, and that is proved or has not improved for 10 s. Comparing watermarks was rejected, because that of a
ranking at its total limit need not advance. Waiting for the proof without a timeout would let one lost site stop another's ingest.

**A failed first version** waited at most 10 s in all, and took a published answer with the same watermark for the proof. A model testing it blocked
a ranking for good in both ways: with a backlog on a link of 32 kbit/s, and with a site that was restored from its mirror and so sent all its keys again.

The simulator then found that a reply to the hello with the previous labels could arrive after the change. The site took its number of streams for
a malformed frame, and closed the link. It now ignores that reply.

**Still open.** If the labels return, the earlier events leave the ranking, because an answer states one range of positions for each site.
The final answer of the period in which the site leaves excludes it.

**Cost.** That start takes two sessions, the time to send the counts, and 10 s more if the ranking is blocked.

**Tests.** The scenario `labels-lost-with-unreported-events.txt`, and `ConfirmationTest.siteLeavesARankingOnlyAfterASlowReportIsProved`.
