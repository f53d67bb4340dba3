# A transfer of over 10 s ended its session, again and again

- **Found by:** a model testing the protocol on slow links.
- **Symptoms:** with 24 calendar rankings at 32 kbit/s a site never got a session. Without UDP, a report of 14 s at 24 kbit/s was never delivered.
- **Cause:** the session's timeout started when the resume was queued, and only a complete report renewed it. A relayed link had a fixed 3 to 19 s for its resume.
- **Fix:** the timeout starts after twice the resume's time on the link. A bulk message travels in fragments of one second, and each renews the session.
  A relayed link's timeout doubles whenever it expires, from the third attempt on.
- **Cost:** the leader keeps a dead site's session longer by that time. After repeated timeouts a site tries the next relay later.
- **Not fixed:** without UDP, the site's other rankings wait behind such a report.
- **Tests:** `SlowLinkTest`, `RelayConnectorTest.timeoutGrowsUntilALargeCatalogCanArrive`.
