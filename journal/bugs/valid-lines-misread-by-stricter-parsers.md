# Stricter parsers misread or rejected valid lines

**Found by** a model testing the fixes of the log formats. Each input was read correctly by 0.3.0.

| Input | Wrong result | Cause | Fix |
|---|---|---|---|
| The row `10:00,query,time` under `time,type,query` | It became the header, and later rows had wrong keys | A majority of known names was enough | A later header also has all known names, or only identifiers besides them |
| `203.0.113.5:8443 10.0.0.7 - - [` | The server was the client, and the host absent | Every port from 1024 was a client's | The bound is 32768, the start of Linux's ephemeral range |
| A client such as `k3/Zq8+vT1mW0aXe` or `2001:db8:xxxx::` | No client | Only addresses and host names were allowed | Only a file name before a colon is a prefix |
| A field appended after a final `$server_addr` | Rejected | The space in the last column was taken for a prefix | The column ends after the address |
| `""Mozilla/5.0""` or `"curl"rt=0.1` at the end of a line | Rejected as two lines | A letter after the last quote was enough | The rest must also have the delimiter before the last column |

A first fix allowed no renamed column, and `RotationModelTest` failed.

**Limits.** A row of mostly column names and otherwise identifiers, without a time or a number, is a header. A client with a port below 32768 before a private proxy is taken for the
host. In each case, the line alone allows both readings.

**Test.** `AccessFieldsTest`.
