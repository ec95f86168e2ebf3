# A Kotlin default argument was a copy of its own object's part

**Find:** cases c18 to c20 of the `guest` probes, by a model's test.

**How it showed.** Another object called `@Synchronized fun add(into: MutableList<String> = log)` with no argument. The call returned, and `log` was as before. A default from a private field was refused.

**Cause.** Kotlin works defaults out in a static stub, which ran in the caller. Its getter gave a copy, and that was copied again as the argument.

**Fix.** A stub whose defaults may get a part of the object is an operation, and is sent there (`DefaultsStubs`). That includes an interface's stubs, also in `$DefaultImpls`. Other stubs stay in the caller.
Nodes of 0.5.0 have no such operation, so stubs are sent only at the second level. To send them earlier would refuse, during a roll, the calls that only read their defaults.

**Left.** Scala works a default out at the call, by a method of the object, so it needed [another fix](scala-default-is-a-copy.md).

**Tests.** `KotlinCallbacks.defaultFromAGetter` and the four after it. All but `defaultThatIsALambda` failed before.

**Cost.** Such a call is one request in place of two or more. It keeps its stack while it waits. The fix had [three bugs of its own](kotlin-defaults-run-on-the-node.md).
