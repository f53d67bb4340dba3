# A tie at rank k took one round for each tied key

**Found by** a model testing 0.5.0.

**Symptom.** 1,500 objects of one size reached rank k of a window by bytes. It was still blocked after 94 s, long after they had expired.

**Cause.** The verifier calls only the ranked locators unproved. The planner named others only if they were near the *projected* k-th count, which growing keys raise above any tie. Each name then lost its tie to
the next locator, and the cut was held meanwhile.

**Fix.** While a ranking is unproved, `NamingPolicy` names every locator that reaches the present k-th count. The same run is now blocked for 1 s.

**Cost.** The names of all tied keys, which the proof needs anyway.

**Test.** `TiedLocatorsTest`. Only its case with k = 100 failed before, with 48 rounds; the three others guard smaller shapes.

**Tried without a result.** The same tester saw proved rankings stay `degraded` at rest, and suspected that idle sites name their locators without a limit. A scenario with 1 to 12 rankings stayed live.
