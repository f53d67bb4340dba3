# A ranking is blocked again seconds after a burst on a slow link

- **Found by:** the promise check, once, on 64 kbit/s. A model then scripted its bursts in the simulator, where computation takes no time.
- **Symptom:** after a second burst of 200 tied keys at each of two sites, the ranking is `live` for 3 s or more, and then `blocked` with
  `resolving`. With a restart of one site in each burst, 53 of 60 streams had a delay above 2 s, of up to 4.2 s. Every answer says that it is late.
- **Cause,** from the trace of one run: after the proof, the leader still names the tied keys to the sites, 40 in each plan of the bulk lane. A border is a share of
  the site's growing total, while the k-th count stays at 2. One border rose from 0 to 1, which opened the tie again, and that site
  adopted the lower share only 2 s later.
- **Not fixed.** No fix was tried: it would change when the planner corrects the borders or how plans share the link, in every cluster.
- **Test:** `KnownSlowLinkTest`, an expected failure.
