# Counts stayed ranges in a cluster at rest

- **Found by:** a model testing the protocol.
- **Symptom:** a key that entered the ranking from one site had 30,000 to 34,999 after 40 s without events.
- **Cause:** the order was proved, so no plan named the key to the other site, which bounded it by its border.
- **Fix:** when no count has changed since the planner's last run, a ranked key that has a range and is not watched causes a plan.
- **Cost:** one plan at the start of a rest.
- **Test:** `IdleClusterTest`.
