# What three checks found on free cores

They ran 65dcc191 side by side, on 12 to 14 idle cores each. All three failed. None showed a lost write, but the third has no verdict on that.

## One damaged byte in a list of classes stops a class for good

`weft check --seconds 420 --seed 31` made 93 faults. From the restart after a `corrupt-disk` to the end, through later power cuts, 17,784 calls of `Relay` threw
`NumberFormatException: For input string: "v.weft.check.workload.Relay 0"`, on several nodes.

The damaged file was not kept. `KnownClassesTest` now has such a list, and damages each byte of another.

1. The file `classes` has no checksum, in this release or an earlier one. The damage made the second byte of that name a zero.
2. `KnownClasses` took the name for a class that is gone, and the other nodes learnt it from that one.
3. So each making of a `Relay` first looks for objects of the gone class. That call's key is the shard's number, after the first zero byte of its ref. `Owners` parses the rest of the name.

**Fix.** The list has a checksum, and a node with a damaged one learns it anew from the others, as one with an empty folder does. A name that no class can have is dropped, from an old list and from another node's.

These are all the other files that Weft keeps.

| file | damage |
| --- | --- |
| a node's identity, log and cold files; a controller's log and snapshots; backups; cursors; `cluster.properties` and the keys; `local.json`; the cache of woven classes | was noticed already, by checksums |
| `roll.json` | could make a machine pass for done. It is `roll.notes` now, with a checksum |
| `roll.drained` | could name another node to take back. It has a checksum |
| `local.home` | could throw from every command, or make the folder pass for a copy. It has a checksum |
| the console's temporary file for a large outcome | would have been saved as the result. Its checksum stays in memory |
| the HTTP tokens | has none, so that an operator can replace them. Callers are refused |
| the table of cores, and the lock files | cannot matter: they only steer, or are empty |
| the installation, with its cache of loaded classes, and the copies of the application's jars | **is not checked** by Weft, like any program's files |

The same run had three errors after 5.4 to 5.9 s, beside a node that kept freezing, one time limit after 233 ms, and one failure that the judge could not explain.
Beside a build on the same cores, 90 such freezes gave two probes of 5.5 s. Both had lost 3.7 s to freezes, and then waited in a busy node, which counts as progress. On quiet cores 65 freezes, pauses and stutters gave none.

## Drains wait for their deadline

In `weft check --nodes 6 --faults drain,roll,crash-in-drain --seed 5 --seconds 180`, drains reached their deadline, and 319 threads failed that no fault explains. Nothing was lost, wrong or late.

The frames were not in `within`, which only its clients use. Most had called through `Errand.via`, a helper that cannot unwind. Others slept, or were started on the node.
New ones kept coming, and only an object's oldest was failed at the deadline. So such an object never left, and 3 s later every thread on the node failed.

Now all such frames are failed first and named, and the judge excuses only those, but never a plan, a probe or a waiter that can move. None of them has been made to move: that needs every helper woven to unwind.

That command has not been seen to pass. One run on four full cores, with `--rate 100 --live 600`, had eight faults:

| drains | what failed |
| --- | --- |
| the first three, with a backlog from the cold start | over 600 plans. They queued at `synchronized (this)`, where a frame cannot unwind, faster than the gate let the queue empty |
| the three later ones | named threads, and one hold whose search for its object took 3 s |

It also had 13 [spurious wake-ups](moving.md#open), and much was late. A block on `this` as a place to unwind would cure the first row.

## The check cuts itself short

In `weft check --faults kill,power-cut,lost-tail --seed 398109264`, a killed client was started again during a power cut. `weft run` refused, since the cluster was down, and the check ended without its last reading.
The runner now starts that client once the power is back, and that seed runs to its end. Its 30 failures with "no primary" in an overloaded run did not come again. One of that kind did, in another overloaded run, 15 s after a machine's power was back.

## The simulation

Of 4,000 random seeds from 1,000 on, seed 2518 had a call that had neither ended nor failed after 5 s. None lost a write.

A node had stood still for just under the 300 ms from which it notices a pause. A head that had just come was then 250 ms old, which counted as work. The report extended its voucher, and the error had to wait that out, since the node froze again.
Work now counts from 350 ms on (`ProgressTest`).
