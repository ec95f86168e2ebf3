# Kotlin's other defaults were worked out on the node too

**Finds:** `client4/07`, `08` and `09`, by a model's tests. 0.5.0 did not have them.

**How it showed.** If one default called its object, `by = user.get()` read the node's thread-local, even if the caller had passed that first argument. An `@Atomic` method was refused with such a default,
and a refused result did not undo a `@Synchronized` one.

**Cause.** [The whole stub was sent](kotlin-default-argument-is-a-copy.md), whatever its mask said, and as a call with none of its method's properties.

**Fix.** The caller runs the stub, and puts off only the defaults that need a shared object and nothing of the caller's (`KotlinDefaults`, `DefaultsSites`). It sends the stub only if one of those is left out and may be a part. That call is atomic or `synchronized` if its method is.

A default that needs both stays in the caller, and so do those before it. The parts that it gets are guarded copies, and are lent to the method, [as Scala's are](scala-default-is-a-copy.md).

**What failed.** The first fix put off just the defaults that may be parts, and those that use their parameters. `lanesOf(user.get())` still read the node's thread-local, and `first = take(), then = taken()` ran in the wrong order.

**Tests.** `KotlinCallbacks.defaultFromAThreadLocal`, `defaultOfAnAtomicMethod`, `defaultBeforeARefusedResult`, `callersDefault`, `defaultsInOrder` and `partThatTheCallerChooses`.

**Cost.** A default that is put off is worked out after those that need no shared object, and under the monitor. A change to a part in a default that stays in the caller is an error; 0.5.0 lost it.
A method of a part or of an argument, which a default that is put off calls, still reads the node's statics.
