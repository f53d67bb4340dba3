# Walking the deployment guide

Can a new user get from an nginx access log to a secured ranking with the docs alone? The guide and the operations page were
followed on 2027-01-08 without reading the source.

## Setup

One Linux machine, with the release archive unpacked outside the checkout. Three coordinators ran on 127.0.0.11-13 and the
sites on 127.0.0.21-23, as an unprivileged user, with the units' commands and the files of `conf/`, changed in addresses,
ports and paths. Two sites each had a Debian nginx and `ship --follow`. Keys were Pareto-distributed paths.

Not exercised: `scp`, `apt-get`, `useradd`, DNS names, mirrors, an upgrade, `force-recovery`, replacing the authority, and
the units' sandboxing, because no systemd was running. `systemd-analyze verify` accepts all four units.

## Results

A match means that every row had the rank, key and count of `sort | uniq -c` over all access logs, with ties in byte order.

| Step | Result |
|---|---|
| Build | 2 min 27 s on a heavily loaded machine |
| From `certs` to an initialized cluster with two sites | Under a minute, scripted |
| 50,000 requests, with two rotations by logrotate (`compress`, `delaycompress`) at one site | 100 of 100 rows match |
| `curl`, and the dashboard in headless Chromium with certificate errors ignored | The same leading rows as `top`; no script error |
| Rolling restart with k=120 and renewed certificates, then a third site with 3,000 lines | 120 of 120 match |
| Stop that site; retire it | `degraded`, then `live` with its events still counted; 120 match |
| Replace `c3` with `c4` | 120 match |
| Delete every coordinator's data, then `init --cluster-id --sites` | All 81,000 events return; 100 match |
| Delete a site's data, then `sites reset --yes` | `log_lost`, then its 3,000 events leave the ranking; 100 match |

## Faults of the docs

| Finding | Change |
|---|---|
| `sites reset s3` fails as written: it needs `--yes` | Added |
| `sites retire` right after the stop gets 409, `site s3 is reporting` | The procedure waits until the site is stale |
| `c4` was configured from the template, so k fell from 120 to 100 when it led | The procedure copies the options of an existing replica |
| The guide exports `EDGETOPK_URL`, which then overrides `url` in `ship.conf` for a `ship` run in that shell | In the symptom table; the precedence is intended |
| The guide had no `curl` command for the secured ranking or `/readyz` | Added |

## Faults of the product, as found

- `certs --coordinator c1 --renew` dropped the host names of the old certificate without a warning, and HTTPS clients then
  refused `c1`.
- With that one bad certificate, `top` and `replicas list` failed although two healthy replicas were in `--url`.
- A wrong token and a missing token gave the same 401 text. A wrong authority gave the JDK's `PKIX path building failed`.
  Neither named the option to change.
- `http://` on an HTTPS port gave `header parser received no bytes`.
- A site pointed at the Raft port logged `Connected` and `TLSV1_ALERT_INTERNAL_ERROR` several times a second at INFO, with no
  cause. The symptom table now lists it.

The first four were then fixed in the code: renewal keeps the names, clients try the other replicas, and the messages name
the option or the scheme. The first two have tests; the walk was not repeated.

These errors were clear: a missing `init`, a second `init`, a read token for an admin command, an id that differs from the
certificate, a locked data directory, a misspelt option in a config file, and a URL without a scheme.
