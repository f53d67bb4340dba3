# A backfill lacked a retired site, and did not say so

**Found by** a recount on real processes: retire and merge a site, then create a ranking with `--backfill 10m`.

**Symptom.** The answer was `live` and the backfill `done`, without the site's million events since `counted_from`.

**Cause.** A gap was derived from a certificate, as the positions before its `first`. A site that is retired before the creation never has one. The
simulator's checker also looked only at the positions up to an answer's watermark, which was 0.

**Fix.** A retired site that has not reported the ranking has `gap_first` 1, and is incomplete, while its retirement is later than `counted_from` and the
window's start. Queries and final answers already used that time.

**Tests.** `AdoptionGapTest.backfill*`. The simulator requires the flag for any event that was published before the retirement.
