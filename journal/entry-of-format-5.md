# The entry of format 5

## The problem

Three changes need the same few bytes of a certificate's entry: locators in place of names, which are 62% of the bytes of live video;
quantized counts; and mutable columns at the coordinator. Designed apart, each would rewrite the other two.

## The decision

An entry keeps its fields: a key, a handle, a line (anchor progress, anchor count, slope), the estimator's details, the anchor's error, and a rule.

| Need | In the entry |
|---|---|
| Locators | The key is a name or a locator (`Key`). Columns, plans, rules and estimates treat both alike, by a dense id |
| Asking for names | A watched rule without a predecessor has a free field (`Rule.requestsNames`). The names arrive watched and exact (`AddedKey.requested`), so they are not evicted before the next plan |
| Quantized counts | The anchor's error, which weights already have, is the cell. A step is one more level in the rule |
| Columns | Everything is a primitive, with the key as its id |

**A locator's entry states that each name under it that has neither an entry nor an offset at this site has at most the entry's upper bound.**
So a site bounds a name by the first that it has of: its entry, its offset, its locator's entry, the border. Any true bound is allowed. A store that cannot
find all keys of a locator states a looser one, and the leader then asks by name.

The verifier needed three rules. A locator has a lower bound of 0. It sorts before every name, so the existing comparison of ties is strict against it. A name's
sums are relative to its locator's entry at the same site, so its total is its own sum, plus the locator's, plus the borders.

The hash is keyed by the cluster's id, which is random, known to both ends of a session, and kept by imports and rebuilds. A new secret would have needed a command, a message and a migration.

## Options

These were compared by argument, not built.

| Option | Why not |
|---|---|
| A second kind of entry, in its own list | Every pass, codec and plan would exist twice |
| A site has either a locator's entry or names under it, which needs no join | A site without events for a ranked name must state 0. Among 5 million keys, 26% of 24-bit locators have a colliding one. That site would name it, lose its 0, and cost a second round |
| No join, with the locator's sum added to each name's | Unsound where the locator's entry is below the border |
| Dormant keys by locator, which saves their names at the coordinator | An offset below the border then needs all keys of that locator, which spilled runs cannot give cheaply. Old video segments need exactly those offsets. Imported offsets would collide with entries |
| The locator as a prefix of the store's own hash, so that runs can be searched | That hash has a secret for each log, which exists before any leader is known, and runs of every release are sorted by it |
| Locators only upward, names in plans | The leader must first learn the name, which is a round more, and sends it to sites that never saw it |

A name that is dormant anywhere gets a looser bound: the locator's entries count only where they are above the border. Joining them exactly would visit every holder for
every such name, and a round that needs the name reactivates it anyway. `DormantKeys` gained an index by locator, because a locator's entries can lift a dormant name of any total.

`LocatorVerifierTest` checks the verifier against brute force with locators of 1 to 4 bits.
