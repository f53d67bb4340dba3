# A full batch never arrived over a slow link

Found by a model testing the clients and connectors: at 100 kB/s a batch of 4 MiB needs 42 s, and each attempt ended after 30 s.

**Fix.** The default timeout doubles after a large body has timed out, up to 30 s for each 64 KiB, and halves after a fast upload. A timeout on the upload's progress was not
built, because socket and proxy buffers hide that progress. Smaller batches were not built, because the batch size also limits the length of a line.

**Cost.** After earlier timeouts, a connection that dies silently is noticed later.

**Test.** `EndpointsTest.extendsTheDefaultTimeoutUntilASlowUploadSucceeds`.
