# A full copy replaced a mirror's intact run with a damaged one

- **Found by:** a model testing the site's storage.
- **Symptom:** one bit flipped in a run of the site. Its mirror later needed a full copy, installed it and was `in_sync`. The
  site, rebuilt from that mirror, exited on the same block.
- **Cause:** the sender read raw bytes, and opening the copy reads only the index and the trailer of a run.
- **Fix:** `BlockVerifier` checks every block at both ends while the chunks pass. The sender exits with the file's name, and
  the receiver discards the copy, which covers a sender of 0.3.0. After a failed rebuild the site takes the other mirror
  first, and then needs only the later frames of the damaged one.
- **Other attempts:** reading the whole copy again before its installation was rejected, because the receiver does not serve
  its link meanwhile.
- **Cost:** one CRC32C pass at each end. A site with a damaged run exits as soon as a mirror needs a copy, even if no query
  reads that block.
- **Tests:** `DamagedCopyTest`. The original case rebuilds all 338,600 events.
