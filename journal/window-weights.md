# Windows and the limit of 2^60

## Problem

`progress`, the weight that a ranking has ever added, had the same limit as its total. A window by bytes therefore stopped for good
after 2.9 years at 100 Gbit/s, or after 116 records of 10^16 bytes.

## Options

| Option | Verdict |
|---|---|
| Raise the limit to 2^62 | 12 years, and bad weights still use it up |
| Let `progress` wrap | Every range check, the unsigned codes and the marker of an unreported entry would change |
| Start a new certificate stream | Needs a new session, and resends every key |
| **Restart `progress` at the total** | Chosen. Estimates are only predictions that the site checks, so they are wrong for one report and are anchored again |

One shortcut did rely on `progress`: equal values meant that no key had grown. With a restart that can be a coincidence, so it now
also needs an equal window start. The verifier's property test has a kind of site whose progress restarts at every other cut.

A batch that would pass the limit of the total is left out, and the ranking is blocked until that batch's pane has expired. Restarting the
ranking with a new `first` was simpler, but would publish a partial window as `live`.

## What I missed

The store's tests passed, and a real cluster stayed blocked. After 3 s without a proof the planner tells the sites to hold their cuts, so the
cut that would have shown the recovery was never sealed. It now holds no cut at this limit.
