# A full watch list blocks a ranking for good

- **Found by** a model testing the protocol, with three triggers: a flash crowd that expires from a window with a small k, one that expires at a low
  limit on entries, and a lower k as the remedy for `state_limit`. The ranking stayed `blocked` under skewed traffic with all sites up.
- **Cause.** A site keeps every watched key, and the planner kept the whole list while the border was unproved. So no new key could be sent, and
  the border was never proved.
- **Fix.** `WatchListTrimmer` releases all but the leading keys when a full site has keys waiting, and whenever the capacity falls below the list.
  It repeats that only for other counts or settings, so that an idle cluster stays silent.
- **Not built.** Keeping half of the list leaves 80 of 160 entries for a k of 100. Reserving capacity in every window would block ties that fit.
- **Result.** Of 200 generated cases with hundreds of ties near the capacity and then skewed traffic, 44 stayed blocked before, and none after.
  The real cluster's case with a lower k does not even reach `state_limit`, and needs longer keys to get there.
- **Cost.** Released keys that a later resolution needs are named again, at most once in 5 s. `benchmarks/wan six flash-crowd-lost-1 --sites 20` is
  unchanged, at 428.5 and 265.2 bytes a site and second.
- **Test.** `WatchListCapacityTest`. One case of `StateLimitTest` had stayed at `state_limit` only because of this bug. It expects the proof, and a
  case with more keys expects the lasting `state_limit`.
