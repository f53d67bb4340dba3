# A receiver that a rebuild's roster omitted kept its merges for good

**Found by** a model testing the operator's tools.

**Symptom.** A lost receiver was left out of `init --sites`. The merge of its merged site's directory into another site was refused with the advice to reset and retire
it, and both commands answered "site s2 is not registered". The 50 events stayed uncounted.

**Cause.** The sites restore the registered merge, which names the receiver, but no record of that receiver.

**Fix.** `sites reset` and `sites retire` add such a receiver as if the roster had named it.

**Rejected.** Taking the omission itself for giving the receiver up. A roster can omit a site by mistake, and its return would then be a `merge_conflict`.

**Cost.** Answers list the receiver from then on, as they do a retired site of the roster.

**Test.** The scenario `rebuild-omits-lost-receiver`.
