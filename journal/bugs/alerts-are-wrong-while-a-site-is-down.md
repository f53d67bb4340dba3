# Two alerts were wrong while a site was down

**Found by** a model reviewing an incident with the packaged rules.

**How it showed.** `EdgetopkHotKey` resolved 2 minutes after its key's site was excluded. `EdgetopkSendersLagging` kept firing for a site that was down.

**Cause.** The current view has no event of an excluded site, and an unreachable site keeps its last status.

**Fix.** While a site is excluded, a firing `HotKey` stays for the 5 further minutes in which that site's events are in the window. Holding it for the
whole outage was rejected, since it would never resolve. The complete answer's counts were rejected too: they freeze while it is blocked.
`SendersLagging` omits unreachable sites, for which `SiteStale` fires.

**Cost.** During an outage, `HotKey` resolves up to 5 minutes later.

**Test.** "a site fails that has most requests of a hot key" in `alerts-test.yml`.
