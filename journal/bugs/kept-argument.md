# A change to a part that a callback had collected went nowhere

**Find:** `design/20`, by a model's test. Its name is `kept-argument`.

**How it showed.** A method ran `dock.each(booking -> late.add(booking))`, and then set a field of each booking in `late`. It returned, and the dock's bookings were as before.

**Cause.** The borrowed list came back with copies of the dock's parts, and nothing told those from new values.

**Fix.** At level 2 the reply names the new objects that are parts of the borrower's state. The lender marks its copies (`CollectedCopies`), and the write barrier refuses a change to one.
A mark ends when the lender's object has the copy in a field, or when the lender's call ends. A node in the middle passes its marks on.

**Not chosen.** The find proposed to freeze all copies when a loan ends. But the copy that is changed is made by the reply, and is not one that was borrowed.
`Parts.freezeCopy` would also refuse a copy in a transient field.

**A static or a task.** A callback that runs in its own object can leave its argument with one. If its frame is exposed, it now asks the lender at its end which lent values are parts, and their copies are marked.
The mark ends when some object's state takes the copy in. To mark every argument would refuse a value that was handed over, as by `action.accept(queue.poll())`. To ask in every loan would cost each a walk.
The question costs an exposed callback a round trip, and the lender a walk of its state. That was not timed.

**Still open.** A loop that walked for each question would take quadratic time, so a call may walk 100,000 objects, and 50 more for each question. Beyond that it misses a part that was added or moved since the last walk.
A client has no parts, and a lender does not name what it has only borrowed.

**Tests.** `CallbackCopiesTest`: `aChangeToAKeptArgumentThatNoStateHasTakenInIsNotLost`, `aCollectedPartIsGuardedWhereverTheCallbackHasRun` and `aCollectedValueThatIsTheCallersOwnMayBeChanged`.
For statics and tasks: `aChangeToAnArgumentThatAStaticHasKeptIsNotLost`, the two after it, and `aKeptArgumentThatWasHandedOverOrTakenInMayBeChanged`. `alsoIfTheStateIsLarge` is marked.

**Cost.** A callback that attaches a changeable object to a borrowed value costs a walk of the borrower's state. The first change to a collected copy costs one of the lender's. Neither was timed.
A caller that used such a copy as scratch is refused, and so is a getter that fills a field of one.
