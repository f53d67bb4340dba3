# The JVM crashed while it compiled the coding of reports

- **Found by:** `benchmarks/wan live-channels --sites 50 --seed 11`, which ended with SIGSEGV in three of four runs on OpenJDK 17.0.15. No release had it.
- **Symptom:** the optimizing compiler crashed in `ArrayCopyNode::prepare_array_copy`, while it compiled `DiffCodec.encode`. Every site runs that method, and would have exited.
- **Cause:** probably the copy in `IntArrayList.addAll`, inlined from `DueCountCoder.computeOrder`, whose source was a new list with a shared array of length 0. That is inferred from
  the compiler's list of inlined methods. The fault in the JDK was not isolated.
- **Fix:** the order is computed in one array, without a copy. The bytes are the same, and 11 runs had no crash.
- **Test:** none. Whether the compiler inlines that far depends on its profile.
