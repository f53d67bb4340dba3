# Connections took the descriptors that a site needed for its files

- **Found by:** a model testing the site's storage.
- **Symptom:** with `ulimit -n` at 1,024, a mirrored site exited under 1,100 idle connections.
- **Cause:** `--max-connections` is 4,096 whatever the descriptor limit is, and a failed open of a log segment ends the process.
- **Fix:** every listener closes connections beyond five eighths of the limit, and all together beyond three quarters. The check runs on the accepting
  thread, so that a burst cannot pass it. It covers the ports of the links too, but not Ratis's.
- **Cost:** under a low limit, the excess connections are closed without a 503.
- **Tests:** `AcceptLimiterTest`.
