# A silently dropped TCP connection made answers late while datagrams passed

- **Found by:** the simulator, in about one seed of 3,000.
- **Symptom:** a firewall forgets a site's TCP connection. The site reports on in datagrams, and is stale for seconds at some later time.
- **Causes:** a routine frame over 1,183 bytes used TCP alone, and later frames waited for it. And any write to the dead connection, such as a
  repair request or a probe, ended the link after 4 s, before its replacement existed.
- **Fix:** large messages travel as `Fragment`s that fit a datagram. Every unacknowledged write starts the connection's test. A link that is found
  dropped keeps its datagrams until its replacement is connected, and the leader proposes the replacement's session at once. The simulator got models
  of the stream monitor and of `ConnectionTester`, which it lacked.
- **Rejected:** probing TCP more often. It costs 128 bytes a probe, and a frame can still follow the drop directly.
- **Cost:** 3 bytes a fragment, and a new message in wire version 4.
- **Not fixed:** a bulk frame still needs TCP, and waits for the test and the replacement. The simulator allows it 6 s, instead of 9 s.
  In a scripted cluster the delay was 2.8, 3.3 and 4.6 s at round trips of 20, 80 and 290 ms, and at most 1.8 s without the drop. Staying within 2 s would take
  congestion control for datagrams, or a TCP probe in every tick. `KnownLateAnswersTest` has the expected failure.
- **Tests:** `DroppedConnectionTest`, `LinkTest.droppedLinkWithDatagramsStaysOpenUntilItsReplacementIsConnected`.
