# A late adoption is stated by positions

## Problem

A site that is cut off while a ranking is created omits its events until it returns. A window showed that only if the site's clock dated a batch after the
leader's time of creation, so a leader that was 15 s ahead hid it. A ranking over all time never showed it: `first` is above 1 at every site.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The site decides, from a watermark that the leader sends | The update can be sent while the site is reachable, and arrive after the operator's reply. Only the log knows both. A merged site that never adopts would have no gap |
| Each late site changes the catalog | It survives any rebuild, but an outage of all sites would send 400 catalogs to 400 sites |
| Positions replace the site's stale flag | A site that was stopped under load has a tick of unreported events from before the creation. Positions cannot tell those apart, so each such site would degrade a new daily ranking for a day |
| **The state machine states the positions, beside the stale flag** | `gap_first` is sound and may be too wide. `stale` still means that the site has evidence of a missing event. A ranking over all time stays `live` |

So no code was removed, which I had expected. The catalog keeps the watermarks of the sites that are absent at the creation, since that entry is sent anyway.
It does so only over all time: a rebuilt cluster could not tell when a window has passed the gap.

## What remains

A rebuild forgets the gap in a window, where the stale flag remains, and that of a site which was lost in the seconds between the creation and its adoption.

## Rules in release 0.5

In a window, a site also judges by times, which survives any rebuild and makes it stale. If it has saved a batch since the creation, `AdoptionGaps` logs a window damage up to
the last batch's time, in the frame of the registration. The site is then stale in each period and live window that starts by that time.

| The new entry | Is late if |
|---|---|
| Arrives during a session | It arrives over 3 s, plus up to 1.5 s for its bytes, after the site's last tick that the leader had, and a batch is over 2 s later than the creation |
| Arrives with a new session | A batch is over 2 s later, which is the tolerance of the clocks |
| Arrives that late or with a new session, and the leader's clock is over 2 s ahead or was at the last comparison, or the creation time is that far in the future | The site has any batch, because the creation time is too high |
| Closes a ranking that the site counts already | The site has counted in that period or a later one |
| Has a longer grace | The site has closed a pane by the shorter one |
| Is selected by labels that the site has just gained | Never |

While a site is unreachable, `AdoptionWaiters` delays the reply to the creation of a window by 5 s, which exceeds these tolerances. So every event that is
acknowledged after the reply is counted or marked stale, unless the leader's clock was ahead at the creation and the site sees no sign of that.

The log has its batches' times to within 1 s, so a batch in the last second before a boundary can mark the next period too.
