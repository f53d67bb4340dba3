# A test of suspended reading failed now and then

- **Found by:** CI on a busy machine, and a model that then repeated the test 150 times.
- **Symptoms:** a frame arrived while reading was suspended; and once in the 150 runs the link never used datagrams.
- **First cause:** the test suspended reading from its own thread, after which Netty still performs one read. The frame's repair on TLS
  arrived in that read if the I/O thread was late. With that thread blocked for 120 ms, 6 of 6 runs failed.
- **First fix:** the test suspends reading on the I/O thread, as a site does. Its assertions are unchanged, and 6 of 6 such runs passed.
- **Second cause:** for port 0 the kernel chooses a port that is free for TCP, and another process may hold the UDP port of that number.
  The failed run had no log, so this is inferred; holding many UDP ports gave the same failure.
- **Second fix:** a coordinator on port 0 tries up to five ports. `LinkTest.coordinatorOnPortZeroSkipsAPortThatIsInUseForUdp` takes the first one between the two binds.
- **Wrong guess:** the new queue of handshakes resumes reading. It runs only on the accepting side.
- **Cost:** none.
