# An all-time ranking's keys grow a site's disk without bound (no fix is possible)

- **Found by:** a model measuring a site with 10% single-use keys: 3 GB an hour at 200,000 events/s.
- **Cause:** an exact ranking over all time needs every key that it has counted.
- **Argument:** take two histories of n single-use keys, of which only the first has the key x. Continue both with the same events, which put a new key y at
  rank k with the count c, and add c events of x. Choose y to win a tie. Then x is in the top k after the first history only, so the site's state must differ
  between the two. That holds for any two sets of keys, so the state takes at least log2(C(U, n)) bits for U possible keys, which grows with n. The
  count query tells the two apart even without further events.
- **Options that lost:** dropping small counts under an error bound loses confirmed events, and blocks a later near-tie for good. Storing hashes instead of
  keys only lowers the slope: the test's keys already take 70 bytes for their 64 random ones.
- **Way out:** use a window, or delete and create the ranking. A full disk gives 503, and loses nothing.
- **Test:** the known-bug case of this name.
