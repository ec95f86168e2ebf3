# Dynamic Groovy cannot call a shared object

It stays refused, and the refusal now names dynamic Groovy and the way out (`GroovyTypes`). A model's test noted it, beside the finds under `connect3`.

**How it shows.** With Groovy 5.0.2, the first call on a shared Groovy class throws `RefusedError: cannot copy the result of Tally.getMetaClass`.

**Cause.** A dynamic call first asks its target for its metaclass. That is sent to the owner as any call is, and a metaclass belongs to one process.

The refusal is loud, and comes before the method runs. `@CompileStatic` does not always avoid it: its cast of the result of `Weft.get` asks for the metaclass too.

**Tried, and undone.** Both steps ran with Groovy 5.0.2 on three nodes, and were compared with `weft run --single`.

1. The methods that give a `MetaClass` got no prologue, and the field `metaClass` stayed with the handle. Of 18 programs, 14 were then right, where one had been. Three met documented refusals: two
   have a `synchronized` block, and one uses a public field by reflection. But `other.each { names << it }`, which had been refused, returned normally and lost its write.
2. A call from one of the object's own closures then counted as an `OwnCall`. That refused `names << x`, `names[0] = x` and `legs[0].km = x`. It also refused a harmless `visit(new HashSet())`,
   and `names.add(x)` still lost its write.

So to lift this refusal would let more programs reach [`groovy-closure`](groovy-closure.md).

**Test.** The differential suite's `GroovyCallers`, on a stand-in for the metaclass, pins the refusal.
