# Rankings with a large k exhausted a coordinator's heap

**Found by.** A model testing the HTTP APIs and their limits.

**How it showed.** 24 rankings with 9,900 keys of 200 bytes each ended a coordinator of 4 GB after 86 s, without traffic.

**Cause.** Each version converted every ranked key to a string for the rates, and again for the list of rankings. Over 20 versions
were kept.

**Fix.** The rates' samples share the protocol's keys and hold counts in arrays. The list converts no key, and a converted answer
is softly referenced. Above 62,500 ranked keys in all rankings, fewer than 16 recent states are kept, down to 4.

**Cost.** With that many keys, a follower that is more states ahead of a read commits a barrier for it.

**Test.** `PublishedMemoryTest`.
