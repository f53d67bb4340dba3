# A header saved the position of a run that had rejected every line

Found by a model testing the clients and connectors: after a wrong `--key-field` was corrected, 500 of 1,500 lines counted.

**Cause.** The site acknowledges a batch without records, and each acknowledged batch saved the cursors of all files.

**Fix.** Until a run has counted a line, the shipper parses each batch. One without a record saves neither the options nor a position beyond rejected lines. The
reply cannot decide that, because the cursors are saved before the batch is sent.

**Cost.** One more parse of each batch until the run's first line is counted.

**Test.** `SavedPositionTest.savesNoPositionForAHeaderAfterRejectedLines`.
