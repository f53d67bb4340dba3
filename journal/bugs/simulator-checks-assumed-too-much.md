# Two checks of the simulator required more than the product promises

Found by the simulator, in one of about 10,000 seeds each. No product code changed.

| Seed at the time | Symptom | Cause | Now |
|---|---|---|---|
| 4862 | No live answer 11 s after the leader's power loss | A NAT had dropped a site's idle links and changed its address, so it waited for the heartbeat. The check lacked the promise of 20 s for UDP | 20 s for exactly that case. The seed takes 12.3 s |
| 7595 | A dormant key's offset was above its count | The ranking had up to 483 dormant keys at 5 sites, and room for 2,242 single offsets. The check assumed that there is always room | A key that lacks them is exempt once the ranking has exceeded that room. Both planted bugs in these sums are still caught |
