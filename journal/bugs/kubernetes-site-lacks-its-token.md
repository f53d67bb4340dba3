# The Kubernetes example did not mount a token that its site reads

**Found by** a model comparing the documents with each other. The manifest was not run.

**Cause.** `--admin-token-file` was added to the site's arguments, and not to its volume's items. The site exits if the file is missing.

**Fix.** The volume has `site-admin.token`. There is no cost.

**Test.** `ContainerTest.kubernetesExampleMountsExactlyTheTokensThatAnEdgePodReads`.
