# Five small faults in errors and messages

**Found by** models testing what the nodes serve, and their deployment.

| Input | Result | Cause | Fix | Test |
|---|---|---|---|---|
| `history?key=` with the earliest `from` | 500 | Subtracting an hour overflowed | Each hour's end is compared instead | `HourFilesTest.readsAKeyFromTheEarliestTime` |
| Two queries of one corrupt history file | 500 for the second, or a repaired file set aside | Both renamed it | It is read again and renamed under the writers' lock | `HourFilesTest.concurrentReadersSetACorruptFileAsideOnce` |
| A replica's host name with an underscore | A stack trace, or 504 `outcome_unknown` | gRPC parses the address as a URI | It is refused with the reason, except in a group of one, which a first version broke | `CoordinatorServerTest.refusesBadRequestsAndCompressesOnRequest` |
| A matching Ed25519 or RSA-PSS pair for HTTPS | "is not the key of" | The check works only for RSA and ECDSA | The message names the algorithm | `CertifiedKeyTest` |
| `top --prefix` with no proved rank | "No events yet." | `/prefix` has no `scope` | A total above 0 decides too | `RankingViewTest.emptyPrefixOfCountedEventsIsNotTakenForNoEvents` |

**Cost.** None.
