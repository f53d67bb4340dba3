# Versions of `/reachable` went back after a second rebuild

**Found by** a model that listed the known ways to break the promises.

**How it showed.** A site missed one rebuild, and was the first to report after the next, in which the clocks were an hour slow. The version was below an earlier one.

**Cause.** Partial answers began with the first site, and took its era, which the earlier rebuild had used.

**Fix.** From feature level 4 they wait for more than half of the sites. Two such majorities share a site, which has the later era. Retiring, resetting or adding sites
in a rebuild can defeat that, but only together with a wrong clock.

**Rejected.** Waiting for the whole roster would let one lost site withhold every answer.

**Cost.** In a rebuild, `/reachable` and `/current` give 503 until that majority has reported, also for a regional ranking.

**Test.** The scenario `rebuild-after-missed-rebuild.txt`.
