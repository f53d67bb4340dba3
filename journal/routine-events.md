# Routine events on real sites

## The question

The starts in one round, the copies of reports and the links' redundancy were designed in the simulator, where every routine event is within or near 2 s.
Does that hold with 400 real sites, whose JVMs are cold and whose slowest link decides? One machine runs about 30, and there the slowest of 400 never shows.
The first run has 15,000 events/s a site, since the protocol's steps do not depend on the rate, and 200,000 take four times the machines.
