# Dated files from before the first run are shipped after a plain `cp` restores them

**Found by** a model testing the shipper. 0.3.0 did not read those files.

**Symptom.** A link names `access_log.YYYYMMDD`. Older files are moved to another directory, the link moves, and `cp` without `-p` brings them back. They are shipped at the next move, without a message.

**Cause.** The cursor of an excluded file is dropped once the file is gone, and the copies have new times.

**Not fixed** (`checks/known-bugs/clients/copied-back-dated-files`). Only the dates could tell, and two rules for dates [have failed](dated-link-targets-were-skipped.md), so no third was tried. `cp -p` avoids it.
