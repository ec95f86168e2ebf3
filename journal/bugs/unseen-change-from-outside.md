# A stranger changed the state through a proxy or a final field

**Find:** `unseen-change-from-outside`, by a model's test; it is the rest of `state/09`.

**How it showed.** Code outside an object's methods got a part from a static. It changed that through a `MethodHandleProxies` proxy, or set a final field of it by reflection. That was neither refused nor saved.
The same went for an array's setter handle, and for `Collections.fill` and its kin called by reflection.

**Cause.** A stranger is in no frame that could compare the state, so only the write barrier can stop it. The JDK makes a proxy's calls with no woven code near. And an object with only final fields had no claim.

**Fix.** A proxy is made around a handle that reports as a woven `invoke` does. When reflection first sets a field of a class with only final ones, the objects of that class in all watched states are claimed, and so are
later ones. To claim every immutable object from the start would cost each state a table entry for each of them.

**Left.** A change with no woven call near it at all: by native code, or through a proxy that was itself asked for by reflection. That is [a limit](../only-a-hold-is-undone.md#two-neighbours-that-stay-limits), but for a task that is handed the part, whose change is now saved. Such a change could be found only by comparing every state
that has escaped after every step of every thread, and it could then not be refused.

**Tests.** `UnseenChangesTest.aStrangerIsRefused`, which has four new ways, and `aStrangerMayNotSetAFinalFieldByReflection`. The tests that used a proxy to get past the weaver now ask for it by reflection.

**Cost.** A proxy's call boxes its arguments. The first such store into each class goes through all watched states of the process once.

## Native methods

**Our wrong guess.** We took every native call for unseen. A test with a real JNI library showed that the barrier already refuses a stranger's array of primitives, even for a read, unless the method has a name such as `write…` or `copy…`. With such a name the change went through.

**Narrowed.** Such a method now gets a copy of another object's array (`NativeArrays`). If it has changed that, a stranger is refused, and the owner's task has the change stored. Test: `NativeChangesTest`, which needs `cc`.

**Cost.** Two copies and a comparison for each such call. So an array of over 65,536 elements is given as it is: a compressor that goes through a large array in short calls would take quadratic time. Not measured.

**Left.** Those arrays, native stores into fields or through a kept pointer, and the proxy that reflection has made. To weave one more level of reflection would only move the test to the next.
