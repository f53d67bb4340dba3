# A coordinator answered any datagram (partly open)

- **Found by:** a model reading the datagram layer.
- **Symptom:** any host got a one-byte test request in reply to a datagram with an unknown connection id, so it could reflect packets at a third one.
- **Cause:** that reply tells a site at once that its link has ended, as after a loss of power. Without it the site waits 12.5 s for a heartbeat.
- **Fix:** only a host that has had an authenticated link with this process gets it, and any host in the first 20 s after a start.
- **Still open:** those replies. The keys ended with the link, so the datagram cannot be authenticated, and removing the reply fails
  `LinkTest.siteSuspectsALinkThatARestartedCoordinatorDoesNotKnow`. A reset token as in QUIC is no help with connection ids of 16 bits: anyone could
  collect them all. Test requests and announcements are not authenticated either, because a follower's link has no datagram keys. That needs a new link
  protocol, which was not attempted: a forged one causes one probe a link in 5 s, or delays a follower's hint, and changes no count.
- **Tests:** `LinkTest.onlyAHostThatHasHadALinkGetsThatReplyAfterTheRestartPeriod`, and the known-bug case of this name for the rest.
