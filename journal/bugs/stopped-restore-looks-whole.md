# A stopped restore looked whole

Find `leads/01`. A model's test found it.

**How it showed.** After SIGTERM to `weft restore` the cluster said ready, with some objects missing, or with every object and no timer that would ever fire.
A client could also read and make objects in the middle of a restore.

**Cause.** Nothing in the cluster recorded that a restore had begun.

**Fix.** The view has a `Restoration`, which the controllers keep. Beginning evicts every member, so none serves on an older view. Until it ends, `Owners`
finds no owner for anything but the restore's own operations, timers wait, and the cluster is not ready. The same file can be run again; another is refused.
Since timers wait, objects and wake-ups go in one pass.

**Test.** `RestoreTest`, and `RestoreStepTest` for snapshots and new eras.

**Cost.** The controllers' log has format 3, and the wire version is 5.

**Designs that were dropped.** Letting the controllers admit no client but the restore: the console could not start, and timers on nodes would still run. One stage
in place of two: a command that died between its mark and its check for an empty cluster would have let the next one fill a cluster that is in use.
`cluster up` waited for ready and then stopped what it had started, so a restarted cluster could never have been finished; it now leaves it running and exits with 1.
