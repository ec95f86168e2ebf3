# Kotlin's other defaults were worked out on the node too

**Finds:** `client4/07`, `08` and `09`, by a model's tests. 0.5.0 did not have them.

**How it showed.** If one default called its object, `by = user.get()` read the node's thread-local, even if the caller had passed that first argument. An `@Atomic` method was refused with such a default,
and a refused result did not undo a `@Synchronized` one.

**Cause.** [The whole stub was sent](kotlin-default-argument-is-a-copy.md), whatever its mask said, and as a call with none of its method's properties.

**Fix.** The caller runs the stub, and puts off only the defaults that may be parts and those that use them (`DefaultsSites`). It sends the stub only if it has put one off. That call is atomic or `synchronized` if its method is.

**Tests.** `KotlinCallbacks.defaultFromAThreadLocal`, `defaultOfAnAtomicMethod` and `defaultBeforeARefusedResult`.

**Cost.** A default that is put off is worked out after the others, and under the monitor. One that both calls its object and reads a thread-local still reads the node's.
