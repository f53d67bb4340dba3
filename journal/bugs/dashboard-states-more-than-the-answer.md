# The dashboard stated more than the answer did

**Found by** a model working through incidents in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| "Entered the ranking" at a lost site's return, and dips in other keys' charts | The key's panel ignored a stored answer's `scope` | Answers of the reachable sites are marked, drawn apart, and left out of the inference |
| On a phone, the panel covered the banner and gave no status | It had none of its own | It repeats the banner unless the answer is live |
| A disconnected page exported `live` | The export used the last answer's status | It writes `disconnected` |
| `+0..68....` for a margin, and `1` for a rate of `119T` | A narrow column, and a grid that gave the rate what was left | A wider column; on a phone the figures wrap |
| The link of *Last hour* opened another hour later | The URL kept `period=last` | The page replaces it with the period's start |

**Cost.** A URL with `period=last` now names a fixed period once it has loaded.

**Test.** `DashboardAccuracyIT`. Its tests asserted each symptom before the fix.
