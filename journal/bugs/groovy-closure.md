# A Groovy closure changes a copy of its object's property

Closed: a shared class's closure cannot be copied (`GroovyTypes`). A model's test found it, during an attempt at [`dynamic-groovy`](dynamic-groovy.md).

**How it shows.** A shared class of Groovy 5.0.2 runs `other.call { names.add('b') }`, where `names` is its own list. The client and `other` are written in Java, so nothing is refused.
The call returns normally, and the list stays empty. The same goes for `names << 'b'`. Both work under `weft run --single`, and the first also if the object runs the closure itself.

**Cause.** The closure reads the property by `getProperty` on a handle, which gives a copy. [The guard for callbacks](callback-changes-a-copy.md) finds a call on the own object in the bytecode, and a dynamic call shows none.

**Tried, and undone.** A call on a Groovy object counted as an `OwnCall` if one of its class's closures was on the stack. That refused `names << 'b'`, which goes through Groovy's woven library.
`names.add('b')` was still lost: the write barrier did not see that `invokedynamic`, which leads straight to the JDK's method. A helper's change to a `new HashSet()` was wrongly refused.

**Test.** `GroovyCallers.aClosureChangesItsOwnersList`, on a stand-in for the closure, pins the refusal.
