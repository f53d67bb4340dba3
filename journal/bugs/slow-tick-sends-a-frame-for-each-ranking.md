# A slow tick sent one message for each ranking

- **Found by:** a model testing 0.5.0.
- **Symptom:** 255 stable rankings on one core sent 134 to 171 messages a second.
- **Cause:** a frame waited for no certificate that had started 150 ms ago. All start at the tick, so from then on each left alone.
- **Fix:** that age is measured from the start of the frame's newest content. So a frame still waits up to 150 ms for the certificates of its own tick, and a round's reply waits for none that is slow.
- **Result:** 4.5 messages a second, 0.45% of the events.
- **Cost:** a slow certificate can leave up to 150 ms later while others of its tick are running.
- **Test:** `SlowTickTest`, with 225 messages before and at most 40 now.
