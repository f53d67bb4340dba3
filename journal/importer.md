# One format in the live code, and an importer for the others

Release 0.4.0 reproduced the answers of four releases exactly, with 206 version comparisons in 47 files, so that replicas of two
releases could share a log. Every change of the state machine had to be made twice. Old data must open, but nobody needs its
answers reproduced beside an old replica.

## Where the conversion happens

| Option | Verdict |
|---|---|
| An offline command that rewrites a directory | A replica does not know which of its last entries are committed. Three converted directories would have three states at three indexes, and Raft would take them for one log |
| Each replica converts at the first entry of format 5 | Needs no large entry. But the result must then be equal everywhere, although replicas start from different snapshots, and the conversion of a calendar ranking of 0.2 reads the JDK's zone rules |
| The leader converts, and commits the result | Chosen. The log has the state once: 105 MB at 4 million entries |
| The same, as one entry | Above Ratis's limit on an entry, and it would delay the heartbeats behind it |
| The leader installs the result as a Raft snapshot | Ratis sends a snapshot only to a follower that lacks purged entries, and nothing commits one |

The chunks are an ordinary snapshot of format 5, so the plain records of `ImportedState` need no codec. A wrapper around the state
machine holds all phases. The protocol never sees an old entry, and does not learn that it leads until the import has ended.

My first sketch let the leader convert as soon as it was elected. A replica of 0.4 can still forward an operator's command then, which
would be confirmed, applied to the old state, and missing from the conversion. So a barrier ends the old log first. It also makes the old state
immutable, which lets another thread convert it.

## What is frozen

I copied `protocol` of 0.4.0, and removed every class, method and field that the importer's entry points do not reach. 9,100 of 22,300
lines stay. I had expected the verifier to go. It cannot: the tail's published versions and the shares of the entry limit follow from it.
`BitWriter` stays too, because a ranking's id is a hash of its encoded definition.

Levels 1 to 3 need no converter of their own. The importer applies one barrier of level 4, as an upgrade to 0.4.0 would have, and converts that.

The old tests compared a checksum of the snapshot after every entry, which needs a writer. Now 0.4.0 has written those snapshots
once, and the test finds each by the checksum that the original release recorded.

## Certificates

A new stream would have been simpler than converting the sites' journals. But a site that starts a stream leaves its dormant offsets in the
coordinator's totals wherever the single offsets were trimmed, and sends them again over minutes. With one converter at both ends the digests
agree, and the stream continues.

Formats 3 and 4 convert exactly. Formats 1 and 2 round a border below 1 down, which the converter keeps. Their guards of unwatched keys can widen
by up to half the border, as they did when such a site was upgraded to 0.3.

## Meeting an old replica

Reporting level 5 in a probe makes every replica of 0.4 exit. So an operator who began a rolling upgrade by habit would have stopped the
other two replicas with the first restart. A new replica therefore reports level 0 until its log has an entry of format 5, and is the one that exits.

A coordinator of 0.4 closes the link of a later site as malformed, and sends no reason. The site could only guess from early closes, so it
offers a new ALPN name, and knows the release from the one that the coordinator selects.

## The link of an old site

An old site must keep acknowledging, so it may get no `Refusal`. One site of 0.4.0 beside three new coordinators, socket bytes over 60 s:

| The coordinator | Bytes/s, both directions | |
|---|---|---|
| Closes the link, as the first design said | 4,219 | The site repeats three TLS handshakes every 4 s: 300 a second at 400 sites, each with a line in the log |
| Keeps the link open, and ignores it | 118 | Chosen. The site only probes, and its attempts through a relay back off to 13 minutes |

## A large import

A synthetic snapshot of 0.4.0 with 400 sites, 32 rankings and 3,968,000 entries has 105 MB, and takes 200 chunks. Three replicas shared four cores with
other work. One run each:

| Run | First answers after the start | Largest heap after a collection |
|---|---|---|
| `-Xmx6g` | 36 s, of which 12 s load the old snapshot | 1,070 MB |
| `-Xmx2g`, and the leader is killed 1 s after its first chunk | 44 to 50 s | 1,004 MB |

All replicas then served the same bytes. Within 45 s a snapshot of format 5 had replaced the old one and the chunks.

## Rules in release 0.5

A converted certificate allows no count that the old one excludes, except that a key without a rule can have wider bounds than in formats 1 and 2. Every ranking continues from its last versions and watermarks. All sites are stale until they report, and the samples behind `rates=true` start again.
