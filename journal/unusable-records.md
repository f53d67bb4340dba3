# Lines that are valid, and still count wrongly

## Problem

Thirteen sample logs gave a wrong ranking while `ship` printed "0 rejected". Each had its own cause in the parser, and all
shared one more: the shipper only learned whether a line was valid, never what a ranking did with it. A fourteenth misread
would have been as silent.

## Telling the sender

| Option | Why not |
|---|---|
| The shipper fetches the definitions and evaluates them | A second copy of conditions, weights and windows, in a process that should not parse |
| The HTTP thread computes it from the window's nominal length | A window starts up to a step and 2 s earlier, so `too_old` would be too high |
| **The writer thread counts the outcomes with the store's own rule, and a dry run stops there** | Chosen. All-time rankings of plain keys need no pass |

## When to stop

My first rule was to stop if any ranking lost most of the first lines. It fails on two documented uses. A first `--follow`
starts at a file's first line, hours before a 5-minute window. And one ranking with a misspelt field would stop every
shipper at its next restart, and with them `default`. So only what proves the options wrong stops a run, and only a run
with new options:

| Most of the first lines | Result |
|---|---|
| Have an unreadable time or number, no time, or one over 10 minutes ahead, for some ranking | Stop before anything is counted |
| Lack a field of one ranking | Reported. Stop if every ranking skips all |
| Are too old | Reported. Exit code 1 if no ranking counted any line of a finished file |

A wrong zone west of UTC therefore shows only as "too old". It cannot be told from a backlog.

An unreadable time stamp is not a rejection: Apache with French month names ranked correctly over all time, and still does.

## Split container lines

The parts are joined at the site, within one request, and the shipper holds back trailing parts. Holding back every open
line would let one prompt without a line feed on stderr stop stdout for good. Carrying the parts in the state file would
add up to 1 MiB to each sync. So a line that is open behind the other stream's complete line, at the very end of a batch, is
rejected, and a two-word parameter makes the next request reject its tail.

## A space in `$uri`

Counting columns back from the line's end fails with a quoted user agent or an upstream list. The parser instead extends
the URI, space by space, until the status is a number and no one-word column has a space. `$uri $custom` stays ambiguous:
the spaces go to the URI.

## Two addresses

`A B - - [` is `$host $remote_addr` for a request by address, `$remote_addr $host` for the same, or a forwarded-for header
with one entry. No rule on one line is always right. The documented order wins, unless only B is private: then A is the
client, and under the documented order neither address would have been one.

## An unknown outcome

OTLP exporters retry 429, 502, 503 and 504, and cannot deduplicate. Holding the request until a mirror returns only moves
the retry to the exporter's timeout. A batch without deduplication therefore gets 500, which they drop. It is written, and
is lost only if the site's disk is too.

## Stopped shippers

An idle shipper sends no batch, so the site cannot infer anything from producers. A follower reports every 2 s how long
ago it was last at its log's end, from its own thread, so being blocked looks like being stopped. The id is the producer
id, which survives a container's new host name; the name covers a lost state directory. A clean stop does not deregister:
`systemctl stop` leaves lines unshipped just as a crash does.
