# An ordinary rotation of a CSV log could stop the follower

**Found by** a model testing the shipper, in 7 of 36 runs.

**Cause.** A new live file has only its header, and so is a prefix of every archive. Its first rows arrived before the next read, which found the "repeated" content distinctive.

**Fix.** The sample is read before the comparison, so it has only content that was compared. Repeating the resolution after any growth was rejected: a busy log with a true ambiguity would never report it.

**Cost.** One more read of 64 KiB for each file that starts alike.

**Test.** `LineContextTest.rowsThatArriveDuringAResolutionAreNoAmbiguity`.
