# A process acknowledged events before the coordinator had recorded it

**Found by** a model reviewing the code behind the known ways to lose events.

**How it showed.** A site restarts, acknowledges a batch in its first session, and fails before its first certificate is committed. A backup
from before that start is then accepted as `live`, without the batch. In the same interval, a replaced process could still report its old watermark as fresh.

**Cause.** The coordinator learned a process's incarnation only from its first certificate, but the session alone opened the gate.

**Fix.** The site sends a `ConfirmationRequest`, the leader commits the incarnation, and only the reply opens the gate. Waiting for the
first certificate instead was rejected: a site without rankings sends none, and one in the bulk lane can take seconds.

**Cost.** One more round trip and commit at each start, and after each refusal. A backup from before a start that saved nothing also needs `sites reset`.

**Test.** `ConfirmationTest.backupFromBeforeAStartIsRefusedAlthoughThatProcessReportedNothing`.
