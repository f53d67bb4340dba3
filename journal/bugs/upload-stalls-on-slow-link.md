# A full batch never arrived over a slow link

Found by a model testing the clients and connectors: at 100 kB/s a batch of 4 MiB needs 42 s, and each attempt ended after 30 s.

**Fix.** The default timeout doubles after a large body has timed out, up to 30 s for each 64 KiB, and halves after a fast upload. A timeout on the upload's progress was not
built, because socket and proxy buffers hide that progress. Smaller batches were not built, because the batch size also limits the length of a line.

A model reading that fix saw that a silent outage also doubled it, up to 32 minutes. It doubles only if the site then answers a request without a body.

**Cost.** On a slow link, a connection that dies silently is noticed later. In a silent outage, each large attempt takes one more timeout.

**Test.** `EndpointsTest.extendsTheDefaultTimeoutUntilASlowUploadSucceeds` and `keepsTheDefaultTimeoutDuringASilentOutage`.
