# A ranking says `resolving` at the end of a block at the limit on entries

- **Found by:** the simulator, in seed 7134 of 12,000.
- **Symptom:** an hourly ranking was `blocked` with `state_limit` for 5.3 s, then with `resolving` for 0.3 s, and then `live`. The simulator
  allows a delay above 5 s only to an answer that names the limit. No count was wrong.
- **Cause:** the planner released the watched keys to try again. Every site then had less than half of its capacity, and a window has no dormant keys,
  so `Publication` no longer kept `state_limit`. The proof took two more rounds.
- **Fix:** `resolving` no longer replaces `state_limit` before the next proof. That was first rejected, because the reason then also stays after an operator has
  raised the limit. But it stays only for the rounds that end the block, and the limit did cause that answer's delay. A second seed, one of 300, had shown the same. The check is unchanged.
- **Test:** `BlockedReasonTest`.
