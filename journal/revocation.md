# Revoking a site

## Problem

A retired site came back with its old certificate and put an invented key at rank 1. The only remedy was a new authority, with
three restarts of every site.

## What identifies a revoked certificate

| Option | Outcome |
|---|---|
| Serial numbers, as in a revocation list | The coordinators know only the certificates that have connected, and `certs` keeps no record. An older, unused one would stay valid |
| The site's id | Needs a second command to admit the site, which would admit the leaked certificate too |
| **The id and the time of issue** | Chosen. It covers certificates that nobody has seen, and a new one needs no command |

The start of the validity cannot be that time. It lies a day earlier, for wrong clocks, so a new certificate would be refused for a day.
Adding the day back admits a certificate of another program that was issued up to a day before the revocation. Its whole seconds
also cannot order the two commands of a script. So `certs` writes the millisecond into the standard extension "private key usage
period", and any other certificate counts from the start of its validity, which errs towards refusing.

The authority's clock can be ahead. The replica that takes the command therefore raises the time above the certificates on its own links.

## Where it is kept

In the catalog's `SiteEntry`, which every site saves. The first design raised the entry's revision. A rebuilt cluster must not do that
while it awaits sites, because the new revision would hide an entry that one of them has saved. And a later retirement, in a cluster
that never learned of the revocation, would erase it. The time is therefore merged by its maximum (`revocations-of-two-clusters.txt`).

A revocation does not retire the site. Retiring closes waiting periods without it, which would lose events from final answers
during an ordinary replacement of a key. For the same reason the site gets no `Refusal`, which would stop its ingest.

## Where it is enforced

`CoordinatorProtocol` closes the links on every replica that applies the entry, and drops their queued frames. Datagrams have the keys
and the lifetime of their link. The handshake also fails, with the alert `certificate_revoked`, only so that the site's log names the
cause: a resumed TLS session skips that test.

A rebuilt cluster knows nothing until an honest site connects. It gives no session to a site outside the roster until then, but a revoked
site on the roster can report meanwhile. The revocation then closes its links, and repeats a discard.

## Measured

One run on three coordinators with HTTPS and tokens, from the archive, on three cores of a busy machine. The site reported over UDP.
`revoke --discard` returned after 0.14 s. All three replicas had closed its links, and its key had left the ranking, within 0.5 s.
A new certificate had it back in the answer 2.5 s after it was copied. A site that has been refused for longer retries every 8 s.
