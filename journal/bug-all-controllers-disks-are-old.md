# An older state is served if every disk that saw the newer one is old

`old-controllers`, which is open. A model found it by reading the protocol.

**How it shows.** All controllers come back on old disks, and so does the only node that saw a later move, or a cluster's one node. The older state is served without an error.

**Why no fix is possible.** Each process that runs then has a disk which it could also have had after a power cut at the earlier moment. After a power cut the cluster must serve
without the nodes that joined later, since it has never heard of them. The two cases send the same messages, so no rule serves in one and refuses in the other.
Only a witness outside those disks could tell, and the promises assume that at most one controller's disk goes back.

**Test.** `OldControllersTest.anOlderStateIsNotServedThoughEveryDiskThatSawTheNewerIsOld` shows the smallest case, and is expected to fail. It runs with `bin/test-faults`.
