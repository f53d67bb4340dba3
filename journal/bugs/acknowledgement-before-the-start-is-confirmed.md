# A starting site acknowledged events that were never counted

**Found by** the promise check (`lost-log-ack`), and by models testing the whole cluster, the protocol and the operator's tools.

**How it showed.** A site that had started acknowledged events:

- on a restored backup or a copy, without a coordinator. With 60 rankings it did so with the coordinator up, for 40 to 320 events;
- before it had adopted a ranking whose labels it had gained, which then never counted them;
- after a refusal as another cluster's site;
- after it had been merged and had returned from its mirror, which also blocked every ranking.

**Cause.** `IngestGate` opened by itself after 2.5 s, counted from before the replay of the certificate journals, and after any answer of
the leader that was not one of three refusals. The leader did not compare a log with the merged ones. The promise check knew the first
case, and gave it a severity that failed nothing.

**Fix.** Only a session opens the gate. Every refusal closes it, except that of a site that is newer than a replica, which leaves it as it
was. `Admission` refuses a log that a certificate includes as merged. That refusal alone would hide events that the site had acknowledged
beyond the merge, so the site answers with a `ForkCheck`, and is flagged `forked` if it has any. `lost-log-ack` fails the check.

Starting the timer after the replay would have fixed only the case with the coordinator up. A lease would stop running sites in every outage.

**Cost.** A site that restarts while it reaches no leader answers 503 until it does. Senders without a durable queue lose what they cannot hold.

**Still open.** A merged site that returns before its receiver has reported the merge is admitted.

**Tests.** The scenarios `start-without-leader`, `other-cluster`, `old-replicas-at-start` and `merged-site-returns`;
`SiteServerTest.restartedSiteRefusesEventsUntilALeaderConfirmsIt`, `SecondProcessIT`, `MergeIT`.
