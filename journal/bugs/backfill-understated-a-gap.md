# An answer in the middle of a backfill understated its gap

**Found by** the simulator, in one of 1,600 seeds on each of two builds. Neither seed failed on the other build.

**Symptom.** A site that was cut off at a ranking's creation had `gap_first` 21, or none, in an answer that also lacked its positions 17 to 20, which were after `counted_from`.

**Cause.** The backfill had ended at position 17, but the published proof was older. For a site that had been absent, the gap began at its watermark at the creation, even where the backfill had passed that.

**Fix.** That watermark applies only while the certificate's `first` is after it. A review found the same fault for a backfill that has reached position 1.

**Test.** `LateAdoptionsTest.olderProof*`.
