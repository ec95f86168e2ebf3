# A Kotlin `inline` method, and a default that throws, each lost a write

**How it showed.** `inline fun put(what: () -> String) { items.add(what()) }` returned, and the item was gone. So was one that went to a default argument, if a later default was `error(…)`.

**Cause.** An inlined body runs in its caller, where `items` is a getter's copy. The rule for `other.items += x` missed it, since the compiler puts the list aside around inlined code.
A default that throws ends in no store, and the analysis then gave up on the whole stub, in silence.

**Fix.** Each call that inlined code makes on its own object lends its arguments, and has the parts in its result guarded, as a callback's has (`InlinedThis`). So reads and assignments work,
and a change to a part is refused, by whatever way it came. The rule for statements follows a compiler's temporaries, and takes `items.sort()` for a method. A default needs no store.

**Not chosen.** The body cannot be sent to the object, since it may return from its caller. To refuse every part would stop `inline fun any(test) = items.any(test)`.
To guard the receiver of `apply` or `also` would refuse a caller that edits its copy on purpose.

**Tests.** The differential suite's `KotlinInlining`. All its programs that change a part lost the write before.

**Left.** The object is known by the name of its local, so a jar without debug information has only the rule for statements. Scala's name is matched, but no test has an inlined Scala method.
