# A site was late for 11 s after UDP had worked for a moment

- **Found by:** the simulator, in one of about 3,500 seeds (2517 at the time).
- **Symptom:** a site's UDP passed for 150 ms, shortly after a power loss of all nodes, so its link began to use datagrams. Then UDP was blocked again.
  Each report arrived only by a repair on TCP, and the site was stale for part of every 2 s, until the check failed 11 s later.
- **Cause:** the link falls back to TLS after four failed requests, and the leader sent one every 2.1 s. That its `ResponseTimeout` had only a large first sample is a guess.
- **Not fixed,** and there is no expected failure. A limit on the timeout while it has few samples was not tried.
