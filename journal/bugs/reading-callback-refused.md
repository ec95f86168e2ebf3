# A callback that only read was refused

**Find:** `connect5/10`, by a model's test. It came with [the guard on a callback's copies](callback-changes-a-copy.md).

**How it showed.** `dock.count(booking -> booking.carrier().equals(name))` was refused if `carrier()` filled its field through `void ensureParsed()`. Nothing was lost.

**Cause.** The guard spares a getter's store into its own object, but `OwnCall.isInGetterOf` looked only at the method that made the store.

**A fix, undone.** It looked for a getter among all the innermost frames that belong to the copy's class, and skipped the JDK's frames between them. The find proposed to judge only the outermost.
That would refuse `matches(String)` where it calls a lazy getter, which worked.

**Why it was undone.** Another model's test (`recheck8/02`) showed that `boolean confirm()`, which calls a setter, then passed too, and its write was lost with the copy. A refusal is the lesser harm.

**Closed,** since [callbacks borrow](../callbacks.md), and a getter's store goes back like any other. Under the guard, three more readers were refused on a cluster: a getter that fills a collection which the copy already had, a method with parameters that fills a field,
and a `get` on a `LinkedHashMap` in order of use. I did not try to spare them. To the barrier the first two are the same as `poll()` and `add(x)`, and the third does change the state.
Sparing them would turn refusals into lost writes.

**Tests.** `Copies.aLambdaUsesAGetterThatFillsAList`.
