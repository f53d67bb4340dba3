# `replicas set` reported success for a new address

**Found by.** A model testing upgrades and replica membership.

**How it showed.** The command succeeded for an existing id at a new address, and changed nothing. Removing the id and adding it
again timed out for good.

**Cause.** Steps were planned by id alone, and Ratis keeps the first address of an id until its process ends.

**Fix.** The leader remembers each id's first address, and refuses another one with the advice to use a new id. Another name of
the same running replica is accepted.

**Cost.** A member that is down must be listed with the address that the leader has for it.

**Test.** `MembershipTest.newAddressOfAMemberOrOfAFormerMemberIsRefused`.
