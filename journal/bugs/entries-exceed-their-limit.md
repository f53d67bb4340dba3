# Tracked entries exceed `--max-tracked-entries`

- **Found by** the promise check's rule `entry-limit`: 12,011 entries with a limit of 12,000, in one of five runs.
- **Causes.** The shares summed to the limit, but what the sites held did not. In the test cluster, with a limit of 4,500:

  | trigger | entries |
  |---|---|
  | A new ranking takes its share before two slow sites have shrunk another | 5,461 |
  | A new site takes its part before the others have shrunk | 5,059 |
  | Two lost sites keep their entries while two new sites join | 5,039 |
  | A ranking with k = 10,000 gets at least k entries, whatever its share | 9,252 |

- **Fix,** at feature level 4. A share rises only by what is neither granted nor held (`EntryGrants`), and has no minimum of k. The state
  cannot see a plan in flight or foresee a new site, so it also drops a report that would pass the limit, and that site's session starts again.
  A new leader sends new rules at once to a site whose inherited capacity is too large.
- **Wrong guesses.** My first tests passed on the old code: `default` leaves 130 entries a site unused, which hid the excess at a limit of 1,800.
  The first fix let a regional ranking without reachable sites keep its spare share, since it is not verified again. Another ranking then stopped at
  926 of its site's 1,500 entries.
- **Cost.** Near the limit, a new ranking waits for the sites to shrink the others, and a new site can have several sessions before it fits.
  A ranking whose share is below k is at `state_limit` sooner.
- **Test.** `EntryLimitTest`.
