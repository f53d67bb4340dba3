# A site was late for 11 s after UDP had worked for a moment

- **Found by:** the simulator, in two of about 2,500 seeds (753 and 2517 at the time).
- **Symptom:** a site's UDP passed for under a second, so its link began to use datagrams. Then UDP was blocked again.
  Each report arrived only by a repair on TCP, and the site was stale for part of every 2 s, for 11 s or more.
- **Cause:** the leader took the time from its offer of keys to the site's first datagram as a round trip. The site repeats that
  datagram every 700 ms, so three lost ones gave a first sample of 2.1 s. No later datagram corrected it, and each of the four
  requests before the fallback to TLS waited that long.
- **Fix:** a first datagram that arrives 700 ms or more after the offer is no sample. The leader then measures from its response to the
  site's `START`, up to 700 ms.
- **Wrong guess:** seed 753 was taken for a fault of the check, which judges a ranking with an unmergeable site by its reachable answer. The check is unchanged.
- **Cost:** none known.
- **Test:** `LinkEndTest.lostPathTestsDoNotDelayTheFirstRepairs`.
