# Two test processes took the same ports

- **Found by:** CI, in `HistoryCopyTest`: "Address already in use" for a replica's Raft port.
- **Cause:** each of four processes counted ports up from a random start within 1,200, and tested only that a port was free at that moment. Two ranges overlapped,
  so one process took the port of the other's stopped replica.
- **Fix:** `FreePorts` reserves blocks by holding a UDP port, as local clusters do.
- **Cost:** none. **Test:** the coordinator's tests in parallel processes. All now start at the same port, so they would collide without the reservation.
