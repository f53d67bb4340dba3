# Reopening a local cluster dropped its nodes' options, and with them counts

**Found by** a model testing the operator's tools.

**Symptom.** `edgetopk cluster --site-arg=--label=region=eu` was stopped, and reopened with only `--data-dir`. The sites started without their
labels and deleted a regional ranking's counts. The help says that omitted options keep their values.

**Cause.** `layout.json` had the node counts, k and the base port. `--site-arg`, `--coordinator-arg` and `--exact-counts` came only from the
present command.

**Fix.** Version 2 of that file stores all three. An option that is given again replaces its stored list. `--exact-counts` is stored apart
from the coordinators' arguments, so giving one of the two does not drop the other.

**Regression.** A model testing the fix found that one mistyped argument was stored too, and failed every later start. Arguments are stored only
once the nodes run (`ClusterCommandIT.doesNotStoreAnArgumentThatANodeRejects`).

**Cost.** A directory of an earlier release has no stored options, so its first reopening must still give them.

**Test.** `ClusterLayoutTest.reopeningKeepsTheArgumentsOfTheNodesUnlessOthersAreGiven`.
