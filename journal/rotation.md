# Rotation without restarts

## Problem

Every node read its certificates and tokens at its start. A new authority took three restarts of each of 400 sites, and nothing
central showed when a site's certificate would expire.

## Noticing a change

| Option | Outcome |
|---|---|
| A signal, or a command | One more step on 400 machines, and one that a mounted secret cannot take |
| `WatchService` | A Kubernetes secret changes by the rename of a directory's link, for which the file's name gets no event |
| **Compare the contents every 500 ms** | Chosen. The files have about 2 kB. A change is loaded when two polls agree, so the moment between the copies of `node.key` and `node.crt` logs no error |

Each token file is loaded by itself, so that an invalid one does not keep a removed token of another in force.

A reload is stricter than a start: the node's certificate must be from an authority in its own `ca.crt`. That catches the steps of a
rotation in the wrong order. The first version loaded `--https` apart from the node's credentials, and would have served another node's
certificate that the links had refused. Both now apply the same test.

## Open connections

| Connection | After a reload |
|---|---|
| A link whose peer the new `ca.crt` does not trust | Closed. Otherwise a leaked key would keep its session |
| A site's links, after its certificate has changed | Replaced. Where the reporting one uses datagrams, it stays open until the next is. Otherwise the coordinators would export the old expiry, and close all links together when they drop the old authority |
| A stream whose token is gone | Ends within a second |
| Raft | Stays open. Ratis builds its TLS contexts once, so it gets key and trust managers that read the current files. It has no way to close a server's connection |

A server's context names the authorities of its creation in each certificate request, and the JDK's key manager offers no certificate of
another. `CurrentKeyManager` therefore ignores that list.

## Measured

Three coordinators and two sites with HTTPS and tokens, from the archive, on three cores of a busy machine. In three renewals of a site's
certificate, a coordinator exported the new expiry after 0.85 to 1.0 s. The site had no session for 41 ms in the first, and no event took longer
than 1.26 s from its acknowledgement to an answer.
