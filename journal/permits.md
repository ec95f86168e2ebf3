# Whose permit it is

## The problem

A `Semaphore` in a shared object is saved, but its permits have no owner. A save can catch a call between `acquire` and `release`, and a crash would then lose that permit for good.
Up to 0.4.0 a failed call gave its permits back, by guesses from the shape of its handlers and from the tasks that it had started. Each guess had a counterexample
(`core3/09`, `core4/01`, `core4/04`, `super-permits`).

## The choice

A failover frees the permits of running calls, and nothing else does. A release is for the thread's own permit, else for one that a call has returned with, else for the oldest
running call's. A failed call keeps what no handler gives back, as in Java. Permits are counted where the JDK's own method runs.

That deleted `PermitHeirs`, of 125 lines, and the weaver's four grades of handler.

## The options

| option | built | result |
| --- | --- | --- |
| Give back a failed call's permits once its tasks have ended | up to 0.4.0 | A `Semaphore(2)` had 3 or 4 permits after a hand-over that showed no task. |
| Every undoing is a failover | yes | It fixed none of `core4/01`, `core4/04` and `super-permits`. |
| Refuse saved semaphores, or offer one with owners | no | It closes the limit below, but breaks every correct `acquire` with `finally`. |
| Free a permit only if a handler would have released it | no | A helper hides the release, and a plain `acquire`, call, `release` would lose a permit at each crash. |

The fourth has [since been chosen](bugs/permit-too-many.md), with a look at the stack for helpers. The limit below is now a permit that stays taken.

## What stays a limit

A call takes a permit, calls another object, and loses its node. In one run it would have released; in the other the callee will. With `if (!worker.accept()) permits.release()` the
same code does either, by a reply that was lost with the node. So no analysis of the code can tell, and a failover leaves 3 permits of 2 in the second run. The same goes for whose permit
a stranger's release is.

## The format

A semaphore's head ends with the number of kept permits only if that is above 0. So every released state loads as it is, and an unchanged semaphore has the same bytes as before.
Going by the state's format number would have been wrong: a removed field's bytes are carried unchanged into a state of a later format.

## What the first draft got wrong

- It dropped the reopening of a loan whose release is undone with a hold. The count then equalled the saved one, so nothing was put back, and the retry added a permit.
- A holder that took a permit through an override lost the knowledge of its own `finally`, so a `wait` saved that permit as taken.
