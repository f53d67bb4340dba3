# Clients without a certificate could occupy a link port

- **Found by:** a model reading the transport.
- **Symptom:** an I/O thread answered every waiting TLS hello before the next frame of an established link. Unauthenticated clients could also hold all
  20,000 connections.
- **Cause:** only the certificate check had [a pool of its own](../reconnect-storm.md). The key exchange and the signature precede it.
- **Fix:** a thread works on handshakes for 1 ms between two polls, round-robin by host. At 4,096 handshakes, the host with the most yields one to
  a host with fewer, so idle clients cannot hold the slots.
- **Result:** three processes sent about 4,000 hellos a second from one address, on the four cores of a coordinator and its two sites. The slowest of about 35 count
  queries took 394 and 426 ms before, and 63 and 79 ms after. A restarted site was ready in under 2 s in all runs.
- **Cost:** a host's handshakes beyond the limit are refused, and repeated. Sites that a follower relays share its host's turn with any flood that it relays.
- **Wrong guess:** the first test passed without the fix. The link was still first in the kernel's list of ready sockets.
- **Tests:** `HandshakeFloodTest`.
