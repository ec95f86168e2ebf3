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
