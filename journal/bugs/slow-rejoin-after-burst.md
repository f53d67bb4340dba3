# A replica did not catch up within 45 s after a burst (open)

**Found by** the promise check's `fast-links` scenario, at "burst, kill leader", in one of three runs, with a load average near 100 on 32 cores.

**How it showed.** The restarted replica was about 200 entries behind. The leader renewed its connections to it at once, yet the replica
named that leader only 22 s later, and was not ready after 45 s. The other two replicas kept answering.

**Cause.** Not diagnosed. Ratis's retry delay after the renewal is a suspect, and so is a starved CPU.
