# A starting site answered valid records with 400

**Found by** a model testing the shipper and the Java client.

**How it showed.** Records without a field `key`, for a ranking by `path`, got 400 while the site started, and senders dropped them:
82,800 of 84,000 counted after five restarts.

**Cause.** `BatchSubmitter` parsed a body with the projections of a new log until the writer had published the real ones, and answered a
batch without valid records itself. That path met neither the site's refusal nor the store's check for stale projections.

**Fix.** Before any 400 from parsing, an empty dry run passes the writer. It fails with 503 as a batch would, and the body is parsed again
if the projections have changed. Testing the refusal before parsing would have left the race with a ranking's creation.

**Cost.** A wholly rejected request waits for one iteration of the writer.

**Test.** `SiteServerTest.siteRejectsNoBodyBeforeItKnowsItsRankings`.
