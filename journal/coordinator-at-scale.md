# The coordinator at 4,000 sites and at 100 rankings

## The question

Does one group hold 2 s at 4,000 sites with six rankings, and at 400 sites with 100, and where do the leader's cores and memory go? One machine cannot tell:
400 modelled sites with six rankings took 5 cores, three quarters of it in the sites' own protocol code, so 4,000 need about 50 beside the replicas.

`benchmarks/coordinator` therefore divides its sites among processes, and checks afterwards. The sampled counts follow from the seed and the times of the cuts, so a
process records only those times. The alternatives were a stream of full answers to each process, which would have been most of the leader's load, and
cloned sites, whose noise adds up in step and which still run the protocol.
