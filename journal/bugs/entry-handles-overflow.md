# The handles of a certificate overflow

- **Found by** a model testing the protocol, from the source.
- **Cause.** Each key that a stream adds takes the next `int`, and a stream outlasts restarts and failovers. At 1,000 keys a second that lasts 25 days.
  With the counter set just below 2^31, the next snapshot failed with `value=-2147483644 must be in 0..2^62`, as it would on every replica.
- **Fix.** At feature level 4 the state ends a stream that has fewer than 2^27 handles left. The site gets a new session and starts from the empty
  certificate, as after an expired window.
- **Not built.** Renumbering the entries would spare the new start, but plans in flight and the verifier's ids refer to handles.
- **Cost.** One new session for each 2 billion keys of a site and ranking, in which the site sends that ranking's keys again, with its dormant ones.
- **Test.** `HandleOverflowTest`.

The other counters of the protocol, the coordinator and the transport were read for a year of the target load:

| counter | after a year |
|---|---|
| Watermarks, sequences, batch, plan, packet and key-name numbers, answer versions | 64 bits |
| `RoundTripEstimator.sampleCount`, one a tick | Under 10^8 of 2^31 |
| A session's ranking indexes, and the catalog's version | About a million with 63 hourly rankings that close at different times. An era has 2^20 versions, and a higher one still increases |
| Key ids | Reused |
| The gzip length of an event stream | Wraps at 2^32, as the format specifies |
| Retry and failure counts | Reset or capped, or one a reconnection |
