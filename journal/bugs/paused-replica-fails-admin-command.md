# A paused replica failed an admin command that named the others too

- **Found by:** a model testing the operator's tools.
- **Symptom:** with the replica of its first URL stopped by SIGSTOP, `rankings create --url A,B,C` failed after 30 s, although B and C had a leader. So did
  `rankings delete`, `replicas set` and `sites retire`. The listings took 32 s.
- **Cause:** the kernel accepts a connection for a paused process. A command that was sent may have run, so `AdminClient` cannot repeat it after the timeout.
- **Fix:** with several URLs, each attempt begins with `GET /healthz`. A replica that gives no response within 3 s is skipped, and is never sent the command.
- **Rejected:** repeating the command after a timeout, which could run it twice or [late](timed-out-delete-removes-new-ranking.md). Checking only the first URL,
  since during an election the others answer 503 and the paused leader is next.
- **Cost:** one more round trip. A replica that pauses between the check and the command still fails it after 30 s.
- **Test:** `AdminClientTest`.
