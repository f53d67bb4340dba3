# Substrings, suffixes and networks

## Problem

Conditions had `in`, `not in` and prefixes. Users also ask for `path$=.mp4`, `user_agent*=bot`, their negations, and the top networks.
Every condition runs on the HTTP thread before the acknowledgement, and a site can have 256 rankings.

## One evaluator

`Condition` parses, `FieldConditions` evaluates and `KeyJoiner` forms keys, for live rankings, queries and backfills. The dashboard sends a
typed condition to the coordinator unparsed, and shows its error. A parser in JavaScript would have been a second grammar.

| Test | Options | Choice |
|---|---|---|
| Suffix | One comparison for each ranking; a hash lookup for each distinct length, as for prefixes | The lookup |
| Substring | One search for each text; Aho-Corasick, whose Java libraries work on strings and would need a decoded copy of each value; a bitmap of the texts' first two bytes, then the same lookup | The bitmap |
| Network | One comparison for each network, as before; a trie; a binary search in the ranges that the networks cut the addresses into | The binary search |

CPU time for one record in ns, the best of 8 loops over 4,096 paths of about 45 bytes, including the loop that sets the fields. Each ranking
has a different operand:

| Condition | 1 ranking | 256 rankings | Before, 1 | Before, 256 |
|---|---|---|---|---|
| `path=…` | 40 | 48 | 40 | 51 |
| `path^=…` | 41 | 98 | 49 | 117 |
| `path$=…` | 41 | 97 | | |
| `path*=…` | 93 | 174 | | |
| `path!*=…` | 108 | 123 | | |
| `client in` two networks, IPv4 | 117 | 150 | 135 | 4,320 |
| The same, IPv6 | 304 | 328 | 298 | 2,434 |

The key `client` takes 19 ns, `client/24` 103 ns, and an IPv6 address's network 463 ns. IPv6 is parsed and printed by Netty, which
allocates. At 200,000 records/s that is a tenth of a core, which did not justify a parser of our own.

## Stored definitions keep their meaning

Definitions are stored in binary, so the new syntax cannot change what a site counts. But clients read a definition as text and put it again.

| Old text | It meant | Now shown as |
|---|---|---|
| Key `a/24` | The field `a/24` | `a\/24` |
| `a$=b`, in release 0.3 | The field `a$` equals `b` | `a$ =b` |

Both parse back to the stored definition. A program that sends the old key text gets a network, which is an upgrade step.
