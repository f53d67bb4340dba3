# Thousands of sites connect at once

## Handshakes

A handshake costs a coordinator 3 ms in the JDK's certificate check and under 2 ms on the I/O thread, without the JIT
compiler's time. All of it ran on the I/O threads, so established links waited behind it.

The test was a `LinkServer` with four I/O threads on four cores, which echoes frames. Eight established links sent one every
20 ms while 4,000 clients with distinct certificates connected at once. Loopback, a cold JVM, a busy 32-core VM; the last
three runs of each row alternated.

| Certificate check | Longest echo, ms | All 4,000 linked, s |
|---|---|---|
| On the I/O threads | 2,125; 1,128, 1,104, 1,147 | 8.1; 5.7, 8.2, 6.0 |
| **On a pool of half the cores** | 118; 58, 60, 48 | 7.0; 8.2, 6.6, 7.0 |
| The same on two cores, one run | 156 | 17.6 |

No connection attempt failed, so the accept backlog of 4,096 stays. A limit on concurrent handshakes [came later](bugs/handshakes-have-no-limit.md): idle
clients could hold its slots, and it is not needed against collapse. On two cores the queue outlasted the handshake timeout
of 10 s, the expired checks were skipped, and the retries added 45% to the bytes sent.

## Retries

A refused connection was retried every 100 to 500 ms for as long as a replica was down: 13,000 SYNs a second from 4,000 sites,
and three times each site's normal traffic (calculated). After 20 failures the delay is now up to 2 s. An attempt that timed
out is still repeated within 500 ms, so a healed partition is noticed as soon. [Relays](dead-links.md#relays) back off too.

## DNS

Host names were resolved on the I/O thread. A site has one for all links, so an unreachable DNS server during a WAN outage
would have stalled the mirrors, and with them ingest. Lookups now have their own threads, which exist only while in use.

## Many sites on one machine

An idle site has 16 threads, of which three are its own. It wakes about ten times a second and uses 3 to 4 ms of CPU a second.
One process each, without class archives, on the same VM:

| JVM options added | Resident when idle, MB | Resident after 90 s at 2,000 events/s, MB | CPU until then, s |
|---|---|---|---|
| None | 105 | 126 | 9.8 |
| `-Dio.netty.allocator.type=unpooled` | 102 | 134 | 9.5 |
| `-XX:TrimNativeHeapInterval=10000` | 85 | 126 | 9.1 |
| `-XX:TieredStopAtLevel=1` | 81 | 104 | 5.4 |

The difference is the optimizing compiler and the memory that it has freed. The defaults stay: a site at full rate needs that
compiler, and trimming gained nothing under load and stops a JVM that lacks the option. For a test with many slow sites, pass
the last option in `EDGETOPK_JAVA_OPTS`.
