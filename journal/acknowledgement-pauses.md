# Pauses of acknowledgements

## Problem

At 200,000 events/s the p99.9 of acknowledgements was 11 ms when steady, and up to 390 ms with spills and scans. The target is 50 ms. A commit is two syncs of 1 to 3 ms, and a young collection 3 to 8 ms,
so nothing inherent exceeds 20 ms. `QueryStallBenchmark FLOOD`, the collector's log and a timer around each step of the writer showed four causes.

| Cause | Size | Change |
|---|---|---|
| Full collections | 100 to 280 ms, every 4 s in a flood | G1, with `HeapPacer` |
| The heap grew during a spill, and took that from the next table, so ingest waited for the spill's end | Seconds | The spill keeps its room, and the next one starts earlier. The next table gets half of that room at once, in place of 15% |
| The writer copied the retained keys one by one | Estimated at 50 ms for six rankings, and 200 for 100 | It finds them in groups |
| One thread for each ranking in each tick | Not isolated | [A few at a time](a-ranking-for-each-host.md) |

## The collector

[An earlier attempt](edge-rooflines.md#what-did-not-work) with G1 met the target, and took 2 to 3.6 GB. G1 starts a cycle at a fraction of the heap's capacity, and raises the capacity whenever its pauses exceed
1% of the time, so garbage fills whatever it has taken.

| Option | Verdict |
|---|---|
| The serial collector with more headroom | Not built. Pauses become rarer and no shorter, and a flood would need ten times the headroom |
| G1 with a fixed heap | Not built. The need depends on the rankings |
| G1 with free ratios and a fixed threshold | Not built. The ratios apply before the garbage has left, so by my arithmetic each choice either marks continuously or grows with every cycle |
| ZGC or Shenandoah | Not built. On JDK 17 neither has generations, and a site allocates 200 MB/s with 100 rankings |
| **G1 that grows only on demand, and a cycle whenever the heap has grown by half** | Built. In the flood the longest of 1,445 pauses took 49 ms on a busy machine, and the heap stayed within 330 MB, as before |

## What it costs

Versions ran side by side on a busy machine.

| Measure | 0.4.0 | G1 | G1, with the two options below |
|---|---|---|---|
| Parsing a combined line, the least ns of 100 trials | 123 | 135 to 190 | 123 to 125 |
| CPU-seconds in the first 95 s of `benchmarks/site`: compilers; writer; HTTP; collector | 15.3; 17.7; 15.1; 0.6 | | 13.8; 17.7; 14.6; 0.8 |

- G1 turns on safepoints in counted loops, which slowed the parser's short loops. They are off again, as with the serial collector.
- The compilers took 17.3 s until `-XX:InlineSmallCode=1000`. They still work on the code of a request after a minute, at 0.08 core, so a shorter comparison of two versions mostly measures them.
- **Wrong guess:** when c79b544c was 10 to 25% dearer than 0.4.0 on an idle machine, G1's barriers were the suspect. Side by side the collectors were equal, and [the warm-up](cold-site.md) was not.

## Results

On an idle machine, a saturated site (`combined:4000:8`) had a p99.9 of 94, 86 and 71 ms in 0.4.0, and 33, 62 and 47 ms with c79b544c. A steady one stayed at 11 to 15 ms.

**The flood is not confirmed.** My runs of it were at a load of 40 to 220 on 32 cores, where syncs alone took up to 80 ms. In the last two, ingest still waited for spills, for 6 and 9 s in all, and the p99.9
was 2.7 and 3.1 s. A heap of 280 to 370 MB leaves the next table about 8 s of that flood, and I assume that the spill's thread got too little of a core for that. A spill of 100 rankings at a load of 95 no longer made any batch wait for memory.
