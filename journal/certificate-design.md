# Certificates, plans and what is replicated

## Problem

A coordinator that crashes with offsets half reassigned leaves the sites with constraints that no longer sum to zero,
and that can hide a rank change. The first design question was where the truth about offsets lives.

## Options

| option | for | against |
|---|---|---|
| Commit each plan, then send it; the verifier sums the planned offsets of the epoch that each site acknowledged | the usual shape | one commit (15-30 ms) before each round, and the state machine must keep plans that no site may ever adopt |
| Sites echo their whole rule changes in the next report | the log needs no plans | doubles the plan's bytes on the metered link |
| **The report says how many plans it adopted; the leader attaches those plans to the report in the log** | no commit before a plan, no echo, and a plan that nobody adopted leaves no trace | a new leader cannot decode a report that refers to the old leader's plan |

The third was chosen. Its drawback is solved by the site: it keeps its last 32 certificates and goes back to the one that
the new leader names. A test shows that a failover resends no key (every frame is under 100 bytes with a 500-byte key).

## One cut, not several

The first sketch had the site keep its last few cuts, and the coordinator query a fixed one. A reply for cut n then
arrives after the report for n + 1 whenever a round crosses a tick, so replies cannot be diffs in the same sequence.
Instead a round is just an urgent plan, whose zero slack stays in force until a later plan. A reply at a newer cut is as
good as one at the old cut, since any mix of watermarks is a valid answer. The store keeps one cut, and there is one
message type for queries and plans.

The price is that a resolution chases a moving target, so after 3 s the sites hold their cuts.

## What went wrong

- **A wrong answer.** Reports carry no sequence number, because TCP orders them. When the same replica was elected again,
  reports of the old session were still on the link, and were decoded against the new base. The fault simulator found it
  in 2% of seeds within minutes of its first run: a watermark that no cut ever had. The scripted tests had missed it
  because they closed the links at each failover. The site now confirms each `Resume`, at one message a session.
- **Holding was too eager.** With 5 million keys seen once each, followed by skewed traffic, the sites held the flat cut
  and sent it at link speed for minutes, although the next cut needed 300 keys. Sites now hold only when no keys wait.
- **An unproved border was misread.** A k-th key with a wide guard failed the border test, the planner lowered nothing,
  and the hold made it permanent (fault seed 14460). The verifier now names that key as unproved.
- **A retried batch.** If a proposal times out and commits later, after the sessions were opened again, a report of the
  old branch could precede one of the new. Numbering the batches lets the leader simply propose the same one again.

## Layout in memory

At 2,000 simulated sites (673,000 entries) the leader's protocol thread took 0.205 cores with one object an entry, nearly
all of it cache misses in three scans. Storing entries by column behind the same `List<Entry>` gave 0.105. Both are single
runs on a busy machine. What remains is one hash lookup an entry in the verifier and one in the planner.
