# After an election, a minute's stored answer was an older one

**Found by** a model testing the HTTP interface.

**Symptom.** The leader was killed 5 s before a minute. The new term showed 1,000 more events before the minute began, but the stored answer
of that minute was the old term's last, permanently.

**Cause.** The time is unknown for the first 5 s of a term, and `HistorySampler` skipped the states of that interval.

**Fix.** From feature level 4 it keeps them, and dates them once a later entry's time is known: by the leader's stamp if the monotonic
clock agrees with it, and otherwise by the monotonic clock. Preferring the stamp makes a replica that started from a snapshot choose the
same sample as one that knew the time throughout.

**Not chosen.** Discarding the states of a term that ended before its time was known would leave that minute without a sample, and a query
would get one that is a minute older. Such states keep their leader's stamp, limited to the known times around them.

**Incomplete at first.** I dropped every state older than 15 s, believing that the view cannot change while no site is reachable. A model
testing the fix showed that its flags do: the stored answer was the `live` one from before the election. States with unchanged versions are
now skipped, and the latest 16 are kept at any age.

**Cost.** A replica holds 15 s of published answers, or 16 states, while the time is unknown.

**Tests.** `HistorySamplerTest.storesTheViewOfANewTermWhoseTimeWasUnknownAtTheMinute` and the two tests after it.
