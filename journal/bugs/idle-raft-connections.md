# Dropped idle connections between replicas prevented an election

**Found by.** A model testing replication under faults.

**How it showed.** A firewall dropped the replicas' idle connections, and the leader was killed. The first read succeeded after 942 s,
the kernel's retransmission limit.

**Cause.** Votes use Ratis's own gRPC channels, which have no keepalive and are idle between elections. The probes that detect a dead
connection use another one.

**Fix.** Each probe round also sends a `Read` call, which release 0.3 answers too, on both of Ratis's channels. That keeps them in use,
and a call without a reply renews them. In the same scenario a read succeeds 1.8 s after the kill.

**Cost.** Two small calls a second to each peer, and one more connection between followers.

**Test.** `DroppedConnectionTest`.
