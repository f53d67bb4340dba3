# A site stayed on a paused relay

**Found by.** A model testing replication under faults.

**How it showed.** A site reported through a follower, which was paused. It stayed stale until that follower resumed, although it had a
link to the other one.

**Cause.** The paused follower's kernel acknowledged every report, and the leader's close waited in the paused process. The other
follower's `Probe` only made the site send probes.

**Fix.** After another replica's `Probe` or notice of a later term, the site gives up a relayed link on which the leader sends nothing for
10 s. In the same scenario its events are counted after 14.1 s.

**Cost.** An idle leader sends nothing, so a relayed site that was late once replaced a working relay, until [it asked for a reply](working-relay-given-up.md).
Direct links are unaffected.

**Test.** `LeaderSearchTest`.
