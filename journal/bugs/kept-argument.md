# A change to a part that a callback had collected went nowhere

**Find:** `design/20`, by a model's test. Its name is `kept-argument`.

**How it showed.** A method ran `dock.each(booking -> late.add(booking))`, and then set a field of each booking in `late`. It returned, and the dock's bookings were as before.

**Cause.** The borrowed list came back with copies of the dock's parts, and nothing told those from new values.

**Fix.** At level 2 the reply names the new objects that are parts of the borrower's state. The lender marks its copies (`CollectedCopies`), and the write barrier refuses a change to one.
A mark ends when the lender's object has the copy in a field, or when the lender's call ends. A node in the middle passes its marks on.

**Not chosen.** The find proposed to freeze all copies when a loan ends. But the copy that is changed is made by the reply, and is not one that was borrowed.
`Parts.freezeCopy` would also refuse a copy in a transient field.

**Still open.** A callback that runs in its own object can put its argument into a static, or hand it to a task. A later change to that copy is not refused.

**What failed.** In a5b4879b such a callback asked its lender at its end which lent values were parts, and their copies were guarded. That [refused a drain](drained-part-is-refused.md), so we took it back.

**Tests.** `CallbackCopiesTest`: `aChangeToAKeptArgumentThatNoStateHasTakenInIsNotLost`, `aCollectedPartIsGuardedWhereverTheCallbackHasRun` and `aCollectedValueThatIsTheCallersOwnMayBeChanged`.
`aChangeToAnArgumentThatAStaticHasKeptIsNotLost` and the two after it are marked.

**Cost.** A callback that attaches a changeable object to a borrowed value costs a walk of the borrower's state. The first change to a collected copy costs one of the lender's. Neither was timed.
A caller that used such a copy as scratch is refused, and so is a getter that fills a field of one.

## Closed: the lender's call settles its loans

The first guard asked too early. A drain and a visit are the same until the lender's call ends, and differ then: only the visit still has its parts.
So the end of that call tells each borrower which originals are still parts (`KeptArguments`). Their copies are frozen, unless a state has taken them in. If one has been changed already, the lender's call throws.
No change waits, so nothing hangs if the lender waits for the task.

Only a callback that has reached outside its object or given out a task can have kept anything, so others pay nothing. The tests are those three, now unmarked, and the ones after them.

**Not chosen.** To store the early change would make the program right or refused by the luck of a race.

**Wrong guesses.** A claim seemed to show that a state had taken the copy in. A collector attaches it unseen, so the borrower first walks its state if that may have happened.
Inner objects seemed to be callbacks, which have a guard of their own. But a part may be of an inner class too.
A lender with only values of its own gave no address, and so its loans were not settled. But it can store such a value after the callback (`norOneToAValueThatBecomesAPartAfterTheCallback`).

**Cost.** One more round trip for each call of the lender, and a walk of its state. 200 such calls on 2,000 parts took 84 to 198 ms, where 0.6.0 took 42 to 72. One call with 2,000 callbacks took 71 to 226, against 53 to 89.
Those are the last three of six loops, in three runs each, with three nodes on eight cores of a busy machine.

**Left.** A call that never ends settles only after 250,000 objects. A constructor's loans are not settled, nor are those of a call that fails, or of a borrower that has moved meanwhile.
