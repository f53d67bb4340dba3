# A failed sync and a reboot left the shipper's state behind the site

Found by a model that looked for the site log's bug with failed syncs in the shipper.

**Cause.** After a failed sync the pending record is only in the page cache. The next run read it, and used up its sequence with an empty batch before it wrote the file
again. If that write failed too and the machine rebooted, the state was behind the site, and `ship` refused it as restored. Deleting it counts the live file again.

**Fix.** Recovery replaces and syncs the file before it sends anything. If the followed log itself loses synced bytes in that way, the follower stops at the live file
instead of counting it from its start.

**Cost.** Two syncs at a start that finds a pending batch.

**Tests.** `SavedPositionTest.continuesAfterARebootThatLosesARecordWhoseSyncFailed` and `RepeatedContentTest.stopsAtALiveFileThatHasLostShippedLines`. They put the older
bytes back; no real disk fault was injected.
