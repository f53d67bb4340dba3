# Where a log line becomes a record

## Problem

`ship` parsed each line and sent only its key. Named rankings need any field, its time and its weight, and no shipper is
configured for a ranking. The shipper and the site also had separate JSON extractors that disagreed: one knew dotted
paths and several fields, the other `NaN` and arrays.

## Options

The sizes are for the benchmark's combined line of 206 bytes with a key of 64, at 200,000 lines/s. Only the chosen option
was built; the others' figures are computed.

| Option | Parses | LAN | Why not |
|---|---|---|---|
| `ship` sends every field, in columns or as JSON | 2 | 41 MB/s or more | Extracts fields that no ranking uses, and the site must decode them again |
| `ship` asks the site for the rankings, and sends keys and weights | 1 | 13 to 50 MB/s | A pending batch must be resent byte for byte, but a ranking can be created in between. Vector, Fluent Bit and curl need the site's parser anyway |
| `ship` asks the site for the needed fields only | 2 | 13 to 25 MB/s | The same race, and a new wire format |
| **`ship` sends raw lines with the format's description** | 1 | 41 MB/s | Chosen |

## Decision

The format travels as query parameters, so `ship` is an ordinary client of the ingest API, and requests of older shippers
mean what they did. A CSV header or `#Fields` line travels as a parameter too, which makes each batch independent of the
ones before it. The site returns the rejected lines' numbers and causes.

What it costs:

- Three times the LAN bytes for a cluster that only ranks keys: 330 Mbit/s for a site, usually on loopback.
- Query strings, and the tokens in them, now reach the site. It stores only the keys of its rankings, so they reach its
  disk only if a key includes `target` or `query`. Across machines, use HTTPS.
- The parsing CPU moves from the edge servers to the site.

The parser does not modify the body, although overwriting it with the keys had saved 100 ns a line of collection. A batch
must be projected again when a ranking appears between parsing and appending. Keys go to a pooled buffer instead.

## Which records are rejected

A record without a key used to be rejected. Now other rankings may want it. If every such record were accepted, a
misspelled `key_field` would get 200 and count nothing. So a record is rejected if it lacks a key that the sender named,
or if it lacks `key` while that is ranked and no other ranking can use it. A cluster with only `default` behaves as before.

A missing `time_field` could also be a misspelling, but producers legitimately mix records with and without a time. Those
records get the site's time, and the acknowledgement and a metric count them.

## Silent misreads

| Misread | Cause | Now |
|---|---|---|
| `Jan/video/intro.mp4` | Any first word was the virtual host | The prefix must be exactly `vhost client -`. Syslog and CRI prefixes are removed first |
| `/a http/1.1`, `/a HTTP/1.0` | The protocol was matched in uppercase, as the very last bytes | Any case, after trimming |
| `mail.example`, `- -`, `*` | Any two words were a request | Without an HTTP protocol, the target must be a path or a URI |
| `/tv/55` for `/tv/55" 4k` | A quote, a space and a digit ended the request | The digits must be a whole word |
| JSON, log lines or bzip2 as keys | No format meant `keys` | Refused by their start, unless `format=keys` is named |
| Text after a gzip member, dropped with 200 | `GZIPInputStream` ignores it | 400 |

A CSV file cannot be told from keys, so over HTTP it needs `text/csv` or `format=csv`; `ship` requires `--format` for files.

The start of a body is not checked for `origin=file`. A batch of `ship` starts at an arbitrary line, so one junk line would
stop the shipper for good, or not, depending on where a batch happened to begin.

Variants of the samples as people save them found one more silent misread, `", "` as the CSV separator, which put a space
into each key. It is refused. Semicolons, title rows and a header in another case are refused with the header's columns.
