# An unrelated archive with a non-ASCII name stopped the follower

Found by a model testing the clients and connectors, in the POSIX locale.

**Cause.** The listing converted each archive's name to text and back to a path, which fails if the locale cannot encode it.

**Fix.** Names are compared as text. It has no cost. For the same reason, `SiteClient` refuses a producer id that the default charset cannot encode: two such ids became equal.

**Tests.** `RepeatedContentTest.ignoresAnUnrelatedArchiveWithANonAsciiName`, which fails without the fix only in the POSIX locale, and
`SiteClientTest.refusesAProducerIdThatItsHeaderWouldChange`.
