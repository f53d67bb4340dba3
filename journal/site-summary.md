# Answers without the healthy sites

## Problem

At 4,000 sites an answer had 585 kB, of which the ranking is 13. A thousand streams at one version a second would take 4.7 Gbit/s.

## Options

| Option | Verdict |
|---|---|
| Compression | Exists, and each reader still parses 585 kB |
| List every stale, excluded or incomplete site | After a failover, and in every blocked answer, all sites are stale. The answers would have their full size just when everyone looks |
| Omit only the stale sites that are reachable | A region's outage still lists hundreds |
| **List at most 50, and count all by cause** | Chosen. No site is dropped silently: `counts` and `omitted_count` say what is not listed |

The 50 are taken from each cause in turn, so that one forked site shows among 4,000 stale ones, and `remedy` still finds its retired site. With
modelled sites, a summary of 4,000 has 13.4 kB, and 19.2 kB with `rates=true`. Fifty listed sites add about 7 kB.

An excluded site is listed as stale at watermark 0, which is exactly what the answer counts of it. Its flags had to join the replicated answer, since a version has the
same content on every replica.

## The dashboard

Its grid needs every site, but only the states must be prompt. It takes those from the streamed summary, and polls the whole list at 400 sites a
second: every second at 400 sites, and every 10 s at 4,000.

In headless Chromium, on 4,000 modelled sites, the page first took 39% of a core, and 70% with a key's 4,000 rows open: each of several renders a second
sorted and formatted every site. It now keeps the order, skips the unchanged cells, and joins a key's sites beyond 400 in one row. It then took 9% in both
cases, but on an overloaded cluster that published fewer versions, so the two runs do not compare.

## Readers

Without the summary, a leader of 4,000 sites served 2,853 of 10,000 reads/s beside 1,000 streams, at 1.4 GB/s and a p99 of 16 s, and its answers were 4.7 s late
(load average 100 on 32 cores). `benchmarks/coordinator --sites 4000 --modelled-objects 400 --summary reads_and_streams` measures it with the summary.
