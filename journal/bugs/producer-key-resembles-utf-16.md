# A valid key with NULs ended a `Producer`

**Found by** a model testing the Java client. A first key with a NUL before each letter made the site refuse its batch as UTF-16, and the
100 other keys were lost.

**Cause.** A producer starts each batch with a line feed, so that no key is a file signature. That byte is itself a part of the pattern
for UTF-16, and tar's signature is at offset 257.

**Fix.** A body with `format=keys` that starts with a line feed skips the whole-body checks. Skipping them for every `format=keys` would
count a UTF-16 file that a user posts.

**Cost.** UTF-16LE without a byte-order mark whose first line is empty counts as keys under `format=keys`: it has the same bytes.

**Test.** `LogFormatTest.keysAfterAnEmptyLineAreNoOtherEncoding`.
