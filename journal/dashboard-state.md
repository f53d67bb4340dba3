# The dashboard's state

## Problem

A trial in a browser found ten faults. Six showed something false, such as another ranking's bytes under the status live, or a
deleted ranking's history under the new definition. Four lost the user's position or data. They had three causes:

- Five objects each kept their own responses, keyed by the ranking's name. A name is no identity: delete and create reuses it.
  The name itself was recomputed from the list of rankings on each render.
- Some choices lived only in form fields (Movement, the key's range), and the time field was never written while it had focus.
- The page derived in JavaScript what only the coordinator can know: which of three answers to believe, rates, and the traffic's
  key length.

## Design

The URL is the only store of what the user chose. `RankingState` is the only store of what was received, and is replaced whole
when `created_at` changes. Each response is a `Resource`: it has a subject, is dropped when the subject changes, and is requested
until it arrives. The views render from those two. Rates and the choice of scope come from `/current`.

Of the first 34 scripted browser cases, 28 failed on the earlier page. About half of those failed on the reported behaviour itself, and the
rest on an element that it lacked.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Rows move under the pointer | Freeze the table on hover; pin only the hovered row; both | A frozen table under a forgotten pointer hides a new hot key behind the status live. Pinning alone does not help while the user aims. So all rows hold while the pointer moves, and one row after 3 s of rest |
| The banner | Only when something is wrong; always | Always, at a fixed height: its appearance moved every row by two. The definition line did the same on load, which only the Firefox run noticed |
| Enter in the search | Always the typed text; always the only match; guess from the text's shape; ask | `/seg1` may be an unranked key or a fragment of `/seg10`, and no rule on the text tells which. One count query does, and is sent only in that case |
| Long keys | Wrap; cut the middle; keep the tokens that differ | Wrapping makes row heights depend on the keys, so a pinned row would move. A cut in the middle hides a channel id. A trie of tokens finds what must stay |
| Entries and exits after a reload | Rebuild from stored answers; session storage | Stored answers cost one request a minute of range, and miss a key that came and went within one. Session storage loses only the time of changes during the reload, which are marked |
| Forwarding | Mean length of the ranked keys; report ingested bytes; a stated constant | The first gave 320, 39 and 7 times for one load in three rankings. The second adds bytes to every report for a decoration. The constant is 64 bytes, the generator's mean key length, times the events of a ranking over all sites |
| Firefox in tests | Selenium with geckodriver; WebDriver BiDi | Debian has no geckodriver. Both browsers speak BiDi over one WebSocket, so Selenium went |

On a real cluster with two of eight sites down, the scope of a 5-minute ranking changed between all and reachable seven times in
17 s. Fetching the sites' figures only in the reachable scope blanked "Events saved" at such a change, so they are fetched whenever
a site is stale. Entries and exits that coincide with such a change are marked, since they need not come from traffic.

A wrong guess: the time field can tell "still typing" from `document.activeElement` in its change event. In both browsers the
event that completes a segment saw another active element, so each segment still added a history entry. It now uses `blur`.
