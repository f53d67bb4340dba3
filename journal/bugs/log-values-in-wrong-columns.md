# Values of a log line took each other's columns

**Found by** a model testing the content of logs. Two of the cases were documented limits.

**How it showed**, always with "0 rejected":

| Line | Result | Cause |
|---|---|---|
| `/Top 100 2026 mix.mp3` in `$uri $status $body_bytes_sent $request_time` | The key `/Top`, with the status 100 | The last variable took every surplus word |
| A target with the format's delimiter; `$uri $custom` | A truncated or extended key | The same; a fixed preference |
| An IPv6 address in `$remote_addr:$remote_port` | The client `2001` | The same |
| `$uri` with a decoded `?` | A truncated `path` | The target was joined, and then split again |
| A bad request in `$uri$is_args$args`; Squid's `error:...` | The keys `-` and `error:...` | Only `$request` was checked for HTTP |
| Several lines in a `line_field` | Only the first counted | Parsers ignore text after their last field |
| Two addresses before `- - [` | Host and client exchanged | A fixed preference |

**Fix.** A line whose values repeat no delimiter has one division, and is read as before. Any other is divided in every way that the
variables' syntaxes allow. It is rejected if those ways differ in a column that gives a common field, and otherwise lacks the fields in
doubt. A decoded path keeps its `?`. Placeholders and joined lines are rejected. Of two different addresses neither is the host.

**Failed attempts.** Counting each line of a `line_field` broke the rule that a record has one outcome, which `BatchBuilderTest` checks, and
one source offset cannot describe a part of a record. The search's first budget charged the rest of the line for each column, and rejected an
ordinary line of 42 variables.

**Regression.** A model testing the site's storage found that the first fix rejected lines that 0.3.0 read rightly: a URL in the target of
`$scheme://$host$request_uri`, appended fields, 3.7 KB of cookies after `$uri`, a query with a second `?`, and one unusual value such as a
referer without a scheme. Ordinary lines with an unquoted user agent took 399 CPU ticks against 115 with a quoted one. The search started on a
literal's last byte, relaxed all syntaxes at once, and matched a long value again for each delimiter. It now starts on a whole literal,
prefers the divisions with the fewest unusual values, and matches each value once. A first version of that gave a part of a regular
expression in `$server_name` to the key; generated lines showed it.

Of 23,060 generated lines in random formats, 0.3.0 read 21,391 rightly, and this version 22,806. It gives none a wrong key, against 471. It
rejects 26 that 0.3.0 read rightly, and omits a field of 2; most have `, ` both as the delimiter and in an unquoted list.

**Cost.** With `--format combined --key host-path`, a request whose host is an address is rejected; `--log-format` reads it. With an unquoted user
agent, a site takes 1.5 to 1.9 times the CPU time of the quoted format (161 ticks against 111, and 164 against 87, for 600,000 lines on a busy machine).

**Still open.** In `$uri$is_args$args`, a decoded `?` without a later space cannot be told from the query's. The tail of a split container line
at the start of a new file is read as a line.

**Tests.** `LogFormatTest`: `givesADelimiterToTheOnlyValueThatCanContainIt`, `questionMarkOfADecodedUriBelongsToThePath`,
`unusualValueRejectsOnlyAnAmbiguousLine`, `longLastValueDoesNotExhaustTheSearch`,
`squidCountsOnlyHttpTargets`, `rejectsARecordOfSeveralLines`. `CombinedLineParserTest.tellsTheClientFromTheHostInEitherOrder`.
