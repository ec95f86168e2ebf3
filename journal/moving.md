# Moving objects with their threads

In 0.6.0 only an object with no frame in it could move, so a deploy failed every waiting plan. [How it works now](../docs/internals/moving.md).

## What it gains

Four nodes on three busy cores did 1,500 plans a second that waited up to 4 s, beside 5,000 threads that waited three calls deep throughout.
Then `cluster roll` ran with a deadline of 20 s. One run each; the second has [edits](../docs/internals/edits.md) too.

| | roll | plans failed | long waiters failed | p99 meanwhile | p99 before |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 108 s | 8,400 | 5,000 | 1,005 ms | 91 ms |
| now | 51 s | 0 | 0 | 622 ms | 279 ms |

Under `bench peak` with 200,000 objects, three nodes were drained in turn. No plan failed in either run. The times include the command's start.

| plans a second | nodes, cores | a drain took | late interrupts |
| --- | --- | --- | --- |
| 1,000 | 5, on 3 | 3.1 to 3.4 s | 0 |
| 4,000 | 6, on 8 that other work had overloaded | 7.8 to 10.4 s, the last part for the copies | 32 of 20,175 |

Without edits, only a thread whose innermost frame was its only one on the node survived a roll: 20 of 40 in `FleetRollTest`.

## Choices

| chosen | over | because |
| --- | --- | --- |
| A stub's operation goes on as an ordinary call | a new operation, or a redirect through the caller | Routing, retries, interrupts and tails came with it. A waiter's visit leaves the old node whole, with no edit. |
| An usher holds the monitor until the waiters are back | placeholders in the wait set | `notify`, time limits and deaths need no new case. |
| The primary is asked whether it has a place | a trial rewinding there | That would have run an edited method from its top. |
| Waiters' variables go in one graph with the state | a path to each part | Two waiters may share a part that the state no longer has. |
| A frame that is not waiting stays, if it has a changeable part | keeping such parts for it on the owner | The owner would have to keep them through later moves and failovers. |
| Closing an object for a moment | the wait that newcomers made out of courtesy | That wait also held up callers of objects that could not leave. |

An object has no number for its life, so a stub cannot tell [one that was made anew](../docs/known-issues/moved-call-in-a-new-object.md).
A key beside the object, written as it comes home and deleted with it, would do. A borrower would need it too.

## Rolling a fleet

With the placer alone, 100 machines of four nodes took 15 turns, of 12 machines at first and fewer towards the end. No node led more than 10 shards, of a mean of 8.
Each copy moved 1.2 times. A roll scatters the copies: the most partners of one node rose from 4 to 41. No roll of that size has been run on real machines.
