# A relayed site stayed silent for minutes after a fault

**Found by** a model testing the longer timeout of relays, whose regression this was.

**How it showed.** A site that reached only followers had a full disk for 99 s, and reported 109 s after that had ended.

**Cause.** The site closed each relayed link, because it could not save the catalog. `RelayConnector` did not notice, waited for its timeout, and doubled the next one.

**Fix.** A closed link ends the attempt at once. There is no cost.

**Test.** `ClosedRelayTest`.
