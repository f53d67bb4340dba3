# A site's own ranking

## Problem

A cache wants to pin the keys that are hot at its own site. The coordinators have only the sum over all sites, and asking them costs WAN bytes.
The site has the counts, but its store has one cut for each ranking, which the reports use, and its reads must delay neither them nor ingest.

## Options

| Option | Outcome |
|---|---|
| Read the site's certificate | It has bounds on the keys near the global border, and need not name a key that is hot only here |
| A second cut for readers | The store keeps one summed array for each table, so this doubles that memory and the work of each tick |
| A read task of the protocol, like a count query | The next report waits for it, however long it takes |
| **Read the report's cut just after the report, on another thread** | Chosen. The next seal does not wait, and a search that it overtakes is discarded |

A search and a report still share the ranking's read lock. The search therefore starts a whole tick before the next report, runs only while the ranking has
readers, and pauses for nine times its duration. Its threshold is 7/8 of the last count at rank k, because the store's query is cheap only near the result.

Three details came from the store's source and from the tests:

- The store drops a window's expired counts before it replaces the cut, so an overtaken search can succeed with wrong counts. The writer compares the window's start afterwards.
- The store remembered the cold keys of only its last query. Two thresholds in turn would have made every report read them again, so it keeps two.
- With flat traffic on disk, a query returned k keys that tied with unseen ones, and never scanned, because it was full. The answer stayed a prefix. A second query with a larger limit now starts the scan.

Without a session no report seals a cut, so after 3 s the site seals its own. Earlier, it would replace the cut from which a failover continues.
