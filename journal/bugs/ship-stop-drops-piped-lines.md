# A stop dropped the lines that `ship` had taken from a pipe

**Found by.** A model testing 0.5.0.

**How it showed.** Five restarts at 15,000 lines/s lost some hundred lines, and each summary counted every line.

**Cause.** The loop ended at the signal, while the reading thread had queued more.

**Fix.** After the signal, the input ends at its next line feed, and the queue is shipped. Standard input has no buffer of its own.

**What failed.** Ending at a read that ends with a line feed hardly ever ended for a writer with a buffer. It now reads single bytes.

**Cost.** The stop of an idle pipe waits for its timeout of 3 s. If the line's rest arrives later than that, the line is divided.

**Test.** `UnreadFileTest.stoppedPipeShipsEveryLineThatItHasTaken`.
