# A refused change undid a callback's other writes

A model's test found it. Its name was `refused-callback-is-undone`.

**How it showed.** A `synchronized` callback counted in a field of its object, and changed a borrowed `AtomicInteger`. That was refused, and the count was undone, though the manual says that the other writes stay.

**Cause.** The search for changes ran as a step of writing the reply, so its refusal passed for that of the result, which undoes the hold.

**Fix.** `Invoker` looks for the changes first.

**Test.** `CallbackCopiesTest.aRefusedChangeLeavesTheOtherWritesOfASynchronizedCallback`.

**Cost.** None. A transaction that catches such a refusal can now commit, as it can after a conflict with the original.
