# In a rebuild, a site with an empty log acknowledged events before the cluster had its rankings

**Found by** a model testing the operator's tools.

**Symptom.** A new or reset site connected before the others. It got the initial catalog, and acknowledged 50 events that an old ranking never counted. The answer was `live`.

**Cause.** A rebuilt cluster takes its catalog from the sites. Only a site with the cluster's id, and not on the roster, waited for them.

**Fix.** An empty log waits too, until every site of the roster has reported, or is retired or reset. Waiting for the first site alone would not do, as its catalog can be behind.

**Cost.** A lost site of the roster keeps new and reset sites from ingesting until an operator retires it.

**Test.** The scenario `empty-log-in-rebuild`.

The same cause had two more symptoms, which the fix ends too: an empty site took a merged site's id, and new sites formed the majority that gives a second rebuild its versions, which then fell.
