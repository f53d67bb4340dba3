# A link to the current dated file in another directory lost whole files

**Found by** a model testing the shipper.

**Symptom.** With `cronolog --symlink`, two moves of the link during a site's outage lost the file between them without a message. One move while `ship` was down lost the old file's rest.

**Cause.** Beside the target, only names that extend the target's were listed, and the target's own name has the date.

**Fix.** A final date or Unix time is removed from the target's name first. Two followed paths that then have one target are refused.

**What remains.** A date elsewhere in the path, as in `2027/01/09/access.log`, is not a supported name of a rotation.

**Cost.** None.

**Test.** `VanishedFileTest.readsEachDatedFileThatALinkHasNamed`.
