# Admin commands failed over a slow link if they named several replicas

- **Found by:** a model testing the operator's tools. The [health check](paused-replica-fails-admin-command.md) had introduced the bug.
- **Symptom:** over HTTPS with a round trip of 1.1 s, every attempt ended with "/healthz: no response within 3000 ms". With one URL the command succeeded.
- **Cause:** the 3 s cover both handshakes and the request, and a timeout closes the connection, so no retry was faster.
- **Fix:** within a command, the timeout doubles after each check that timed out, up to 24 s. A response resets it, so a paused leader delays each round of an election by only 3 s.
- **Cost:** two paused replicas in a row delay a command by 9 s instead of 6 s. If all three are paused, it fails later.
- **Test:** `AdminClientTest.commandSucceedsIfEveryHealthCheckTakesLongerThanTheInitialTimeout`.
