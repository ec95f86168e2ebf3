# A callback changed a copy, and its write was lost

**Finds:** `connect4/01` and `connect4/02`, by a model's tests.

**How it showed.** A shared object gave a lambda to another, which ran it. `dock.update(booking -> booking.carrier = name)` left the dock's booking as it was, and
`dock.each(id -> booking(id).paid = true)` left the giver's. Both returned normally. In Kotlin and Scala, `dock.each { items += it }` did the same, since the property is read through a getter.

**Cause.** A lambda's body that uses a field is sent to its object, so it gets copies of its arguments. Any other body, and an inner class's method, runs where it is called, so each of its calls on its own
object is a remote one, with copies both ways. The source shows no such call, and nothing guarded those copies.

**Fix.** Now [callbacks borrow](../callbacks.md). The guards that the rest of this note describes are gone.

**The fix in 0.4.0.** Such a call says so in its request (`CallsToSelf`, `OwnCall`).
- The owner has the write barrier note changes to the arguments. It refuses the call at its end if a changed one is neither returned, thrown nor in the state, and the arguments
  differ from those that were sent. My first version did not compare, and refused a reader that rewound a buffer over its argument.
- The reply names the parts of the state that are in the result. A change to their copies is refused at its line, while the callback runs. Whoever gets them from the callback may change them.

**Three false refusals** came with that, and a model's test found them (`recheck5/01` to `03`). Each is mended by guarding less, so those shapes are as they were before the fix.
- A getter that keeps its result in a field was taken for a change. A store into an object by its own method with a result and no parameters now passes, and so does a `next()` that counts.
- The setter of a static nested class was taken for a callback. Only a class with an outer instance counts now.
- A helper could not change a `new HashSet<>()` that it was given. A call with a `new` among its mutable arguments is not guarded. Scratch in a local variable is still refused.

**Dropped.**
- Freezing every argument and result. `b -> { b.x = name; return b; }`, and a helper that gives a new object, work today.
- Only comparing the arguments' bytes. A getter that keeps a view, as Guava's do, changes those.
- Running a body that reads only immutable fields where it is called. That would make the first example work, but would move the statics and the I/O of lambdas that work today to another process.

**What that left open,** under the name `connect4/01`. A lambda that uses a field still has copies: if it changes its argument and also keeps or returns it, the caller's original stays as it was. An element that it picks from its argument comes back as a copy.
The owner cannot tell these from a caller that has handed the value over, which must go on working. A method reference such as `items::add` captures a copy, as the docs say.
Later finds have their own entries: [`this::method`](method-reference-changes-a-copy.md), and [a getter's helper](reading-callback-refused.md).

**Tests.** The scenario `CallingBack`, with ten ways that are refused and twelve that must work, and five programs of the differential suite's `Copies`. The first nine refusals failed without the fix.

**Cost.** A callback that leaves an argument or a captured value changed is now refused, also if that was only scratch. One with mutable arguments or results claims them, which switches the write barrier on in both processes, and one that
returns a mutable value has its object's parts claimed. A call that both changes the state and returns a part costs a pass over the state.
In one run on one node, 20,000 callbacks took 0.20 s before and after if they read their argument, 0.18 s and 0.51 s if they read a part of their own object, and 0.29 s and 1.17 s if they changed and kept their argument.
