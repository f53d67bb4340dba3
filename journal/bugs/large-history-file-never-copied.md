# An hour of history above 15 MB was never copied

**Found by.** A model testing the HTTP APIs and their limits.

**How it showed.** A replica with an empty disk answered 503 to the history queries of all rankings, and fetched the same file
without end.

**Cause.** The file travelled as one base64 string, above Jackson's limit of 20,000,000 characters. The exception ended the loop
over all rankings.

**Fix.** Files travel in chunks of 4 MiB, which must all come from one version of the file, and are verified before they are
stored. Replies of peers have no string limit, since release 0.3 sends whole files. A failure affects one ranking and one peer.

**Attempts and limits.** A replica of release 0.3 still cannot receive such a file.

**Cost.** The receiver decodes each file once.

**Test.** `HistoryCopyTest.hourOfManyChunksIsCopied` and `FormatTest.historyFileOfThePreviousReleaseMayExceedJacksonsStringLimit`.
