# A mirror with 86% of its disk free confirmed nothing

**Found by** a model testing the fix for full mirrors, whose regression this was.

**How it showed.** After a ranking's deletion the site answered 503 until its mirror got a larger disk.

**Cause.** The mirror deferred its acknowledgements as soon as a spill waited for space. A spill's estimate is its uncompressed size, 8 times the real one here.

**Fix.** It defers them only once the next table has grown so far that the site's next spill is near. There is no cost.

**Wrong guess.** The first test deleted a ranking that shared all its keys with another, which causes no spill, and so passed without the fix.

**Test.** `MirrorCapacityTest.spillThatWaitsForSpaceDefersNoSmallBatch`.
