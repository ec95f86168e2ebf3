# Two of an operator's steps could harm a cluster that was recovering

Both were found by reading, and neither fix has a test of the harm.

**An update in Kubernetes.** With `Parallel`, a StatefulSet's rolling update waits only for the pods of higher numbers, so it can delete one while another is down. `OrderedReady` cannot start the cluster, since no pod is ready alone.
The manifest now has `OnDelete`, and `deploy/kubernetes-roll` restarts the pods.

**The advice to accept a loss.** The controllers cannot tell a shard that is failing over from one that needs an absent copy, since only a node knows whether its copy is intact.
So `accept-data-loss` first gives the shards 5 s to come back, and the page shows the advice only once it has stood for as long.
