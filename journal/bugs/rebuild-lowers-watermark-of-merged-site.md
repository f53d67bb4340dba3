# A rebuild lowered a merged site's watermark within its generation

**Found by** a model testing the registration of merges, which had introduced the bug.

**How it showed.** A site was merged into one without its label. After a rebuild, the regional ranking listed it with watermark 0 instead of 50, in the same generation.

**Cause.** The rebuild restored the site's generation, but no site reported its log in that ranking.

**Fix.** When the roster is complete, a merged site starts a generation if a ranking that it had does not count it.

**Cost.** Each rebuild does so again. That ranking lacks the events, as it does those of any retired site after a rebuild.

**Test.** The scenario `unmoved-ranking-in-rebuild`.
