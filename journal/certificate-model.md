# A model of certificates and dormant offsets

With dormant keys a site keeps an offset, and the replicated state only the sum of the offsets. One fact is then split over two
machines that fail separately. The simulator samples interleavings of that; a model checker visits all of them.

## What made it fit

| Model | States |
|---|---|
| Two symmetric sites, counts to 3, sequence numbers, a journal as state | Over 9 million at depth 11, and 4 GB |
| The second site commits at once; counts to 2 | Over 30 million, unfinished |
| No sequence numbers: reports of a session apply in order | Over 18 million, unfinished |
| The journal holds any certificate, chosen at the restart | 4,062,435 in 12 s and 640 MB: complete |

The last step is an over-approximation, so it proves more. One key is enough because keys do not interact before the verifier
compares their bounds. Removing the sequence numbers makes their job an assumption, which the simulator tests.

## Planted faults

Breadth-first search gives the shortest counterexample of each.

| Fault | Steps |
|---|---|
| The receiver's certificate does not state the merge | 4 |
| The merged site is counted too | 5 |
| The total of the offsets is taken as a lower bound | 6 |
| A dormant key with a new event is not woken | 7 |
| Waking subtracts the new count instead of the old offset | 8 |
| Failover rewinds the certificate but not the offset | 8 |
| A new stream stays among the key's holders | 9 |
| The journal is reloaded without comparing its digest | 9 |
| The leader resumes a session while earlier reports can still be committed | 9 |

The model found no fault in the design. The last row is a condition that the design relied on without stating it.

## The lanes

The bulk lane, key names, shared increments and rounding all make a frame depend on earlier ones. `certificates.pml` already
has 6.8 million states, and assumes that a ranking's reports are decoded in order. So `lanes.pml` is a model of its own, which checks
that assumption: 908,076 states, and no fault in the design.

| Fault | Steps |
|---|---|
| A bulk frame overtakes a routine frame | 2 |
| A routine frame refers to a name that is still in the bulk lane | 2 |
| The leader does not add the shared increment | 2 |
| The rounding error is not stated | 2 |
| A ranking's routine report overtakes its bulk report | 3 |
| The part of a deleted ranking is not decoded | 3 |
| The site keeps the unrounded value as its base | 4 |
| A frame with a deleted ranking's part is dropped | 5 |
