# Finding seeds for rare planted bugs

A change to the product's frames or disk operations shifts every later random draw, so a pinned `first_seed` stops showing its bug.
After the fixes of 0.4.0, one search was still running after 17 minutes.

A seed's cluster and fault kinds are drawn before it runs, so constructing a `Simulation` is enough to filter seeds. Each of these filters found one
within two minutes on a busy machine:

| Planted bug | Filter |
|---|---|
| Start after consulting one of two mirrors | At most 3 sites, half of them with two mirrors; an emptied or rolled-back disk; under 16 fault kinds; faults at most 1 s apart |
| The two bugs of the bulk lane | A combined run with `LOSS_BURSTS` and `SITE_LOW_LINK_RATE`; under 17 fault kinds; faults at most 1.5 s apart |

Copying the old seed's workload shape instead, without the low link rate, found nothing in 350 runs.
