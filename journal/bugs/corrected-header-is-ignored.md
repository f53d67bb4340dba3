# A corrected `--header` was ignored until the next rotation

Found by a model testing the clients: 1,000 new rows counted under the wrong column.

**Cause.** The option was saved with the position, and the saved header replaced the option.

**Fix.** For CSV and TSV the option has priority. In a W3C log the saved header keeps it, because it can come from a later `#Fields` line.

**Cost.** None.

**Test.** `SavedPositionTest.appliesACorrectedHeaderOptionToNewLines`.
