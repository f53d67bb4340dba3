# Count queries with long keys blocked the rankings

- **Found by:** a model testing the read API.
- **Symptom:** after the allowed burst of 20 queries with keys of 8,192 bytes, a new key was ranked after 6 s, and after 24 s at 64 kbit/s.
- **Cause:** the limit counted queries, not bytes, and the plans waited behind them on each link.
- **Fix:** a query counts once more for every 410 bytes of its key. And queries take at most a quarter of each site's link. A site beyond that is not asked,
  and contributes its certificate's bounds, as `stale`. The same reproduction ranks the key after 1.1 s.
- **Cost:** the longest key takes a whole burst, so one such query passes in 10 s. A key that takes over 1.5 s on a site's link never gets that site's exact count.
- **Tests:** `CountThrottleTest`, `CountQueryTest`.
