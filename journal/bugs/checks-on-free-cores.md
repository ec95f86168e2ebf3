# What three checks found on free cores (open)

They ran 65dcc191 side by side, on 12 to 14 idle cores each. All three failed. None showed a lost write, but the third has no verdict on that.

## One damaged byte in a list of classes stops a class for good

`weft check --seconds 420 --seed 31` made 93 faults. From the restart after a `corrupt-disk` to the end, through later power cuts, 17,784 calls of `Relay` threw
`NumberFormatException: For input string: "v.weft.check.workload.Relay 0"`, on several nodes.

The cause is inferred from the code, and not reproduced. The damaged file was not kept.

1. The file `classes` has no checksum, in this release or an earlier one. The damage made the second byte of that name a zero.
2. `KnownClasses` took the name for a class that is gone, and the other nodes learnt it from that one.
3. So each making of a `Relay` first looks for objects of the gone class. That call's key is the shard's number, after the first zero byte of its ref. `Owners` parses the rest of the name.

**Cure:** give the list a checksum, and let a node with a damaged one learn it anew from the others, as one with an empty folder does. Refuse a name that no class can have, also in an old list or from another node.

The same run had three errors after 5.4 to 5.9 s, beside a node that kept freezing, one time limit after 233 ms, and one failure that the judge could not explain.

## Drains wait for their deadline

In `weft check --nodes 6 --faults drain,roll,crash-in-drain --seed 5 --seconds 180`, drains reached their deadline, and 319 threads failed that no fault explains. Nothing was lost, wrong or late.
The workload probably has frames that cannot move, such as those in `within`. Which they were was not looked at.

## The check cuts itself short

In `weft check --faults kill,power-cut,lost-tail --seed 398109264`, a killed client was started again during a power cut. `weft run` refused, since the cluster was down, and the check ended without its last reading.
The runner should start that client once the power is back.

## The simulation

Of 4,000 random seeds from 1,000 on, seed 2518 had a call that had neither ended nor failed after 5 s. None lost a write.
