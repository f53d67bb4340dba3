# A log beside a link's target counted twice

**Found by** a model testing the shipper. Two followed links led to `access_log` and `access_log_8080`, and 70 lines counted 140 times.

**Cause.** The second name passed for a rotation of the first link's target, and the check for such pairs compared only the links' names.

**Fix.** Beside a target, only a date or `.1` to `.999` marks a rotation. `ship` refuses two links whose targets still form such a pair.

**Cost.** A target's rotations with other indexes, such as `-1`, are not read. Another log with a rotated name, such as `access_log.80`, is read as a rotation, as it is without a link.

**Test.** `VanishedFileTest.numberedSiblingOfALinkTargetIsAnotherLog` and `refusesALinkToARotationOfAnotherLinksTarget`.
