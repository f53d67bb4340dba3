# Ports, prefixes and proxies became the client, and CloudFront's distribution the host

**Found by** a model testing the content of logs. Each case reported "0 rejected".

| Input | Wrong result | Cause | Fix |
|---|---|---|---|
| A forwarded-for address with a port | A client for each connection | The text before the comma was copied | `RequestFields.setClient` removes ports and brackets for every format |
| A proxy at `::1` or in `fc00::/7` | The proxy, or no client | Only IPv4 ranges were private | IPv6, mapped and link-local ranges are too |
| BusyBox's syslog header on days 1 to 9 | The client `Jan` | The empty text between two spaces passed for `-` | That header is removed, and the ident column needs a real dash |
| HAProxy's syslog header in a container | The header was part of the client | One wrapper was removed | A syslog header inside it is too, and the client is the last word before the time |
| `--log-format` without `--wrapper` | The prefix was part of the first variable | Nothing checked the value | A format that cannot start like a wrapper recognizes one. An address with a space is a mismatch |
| CloudFront's real-time log | The distribution as the host, and the query twice | Its columns differ from the standard log's | `cs-host` goes first, and a path with a query gets no second one |

Rejecting every wrapped line of a `--log-format` was the simpler option. It would have stopped shippers that rank only targets, whose answers were right.
`squid` had the same fault under a syslog header. The CloudFront input follows AWS's field list: no record of a live distribution was available.

**Cost.** The keys of such clients and hosts change. A `--log-format` line with an unknown prefix before `$remote_addr` is rejected.

**Test.** `AccessFieldsTest`.
