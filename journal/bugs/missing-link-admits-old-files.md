# Files from before the first run were shipped after their link was absent

**Found by** a model testing the clients and connectors. 0.3.0 did not read those files.

**Symptom.** A script removed a link to dated files in another directory, compressed the older ones through a pipe, and linked the new day. The files from before the first run were shipped.

**Cause.** Without the link, its target's directory is not listed, and the cursors of excluded files were dropped. With their new times the files then looked new.

**Fix.** Excluded cursors are kept while the live file is absent.

**Still open.** A state of 0.3 has no cursors for those files. If they get new times and the link moves between the stop of 0.3 and the first start of this release, they are shipped
(`checks/known-bugs/clients/upgrade-admits-old-dated-files`). Only their dates could tell, and two rules for dates [have failed](dated-link-targets-were-skipped.md), so no third was tried.

**Cost.** The cursors of excluded files that are deleted meanwhile stay until the live file returns.

**Test.** `LateFileTest.filesFromBeforeTheFirstStartStayLeftOutWhileTheLinkIsAbsent`.
