# `merge` made a wrong directory private

**Found by** a model testing the private directories, whose regression this was.

**How it showed.** `merge /srv` failed, and had set mode 0700 on `/srv`.

**Cause.** Opening a data directory restricts it, and `merge` opened its argument before it validated it.

**Fix.** `merge` changes no mode. There is no cost.

**Test.** `FileDiskTest.openingAnExistingDirectoryKeepsItsMode`.
