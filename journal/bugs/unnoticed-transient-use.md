# A part's transient value changed between calls

Finds `objects/07` and `objects/08`, by a model's tests, and one failure in a full run of the tests.

**How it showed.** A signer with `final transient String secret = UUID.randomUUID().toString()` gave ten signatures for one text, with no fault or move. After the first fix it gave two, once.
And a count that other objects raised by way of a static went back to zero.

**Causes.**

1. A read counted as a use only if the value was mutable. So the object left the heap after each call, and each load drew a new secret.
2. A node whose heap looked nearly full dropped half of the objects with transient values, however little they held. In a traced run of the test, the last collection had left 144 MB of 400, which is over the third,
   and a burst of garbage took the heap to about 320 MB. At 350 the node would have dropped the signer, which it counted at 619 bytes. I did not catch the failing run itself. A heap that is filled on purpose drops the signer.
3. A use by another object's code was noted for that object, and not for the part's owner.

**Fixes.**

1. A read is also a use if a constructor or a serialisation hook assigns the field.
2. Before such an object is dropped, `HeapSize` measures it. One under 16 KB stays, until those take 4 MB in all. That also narrows `transients-in-a-full-heap`.
3. An object whose code has reached outside it, and that has a part with a transient field, stays while there is room, whoever uses that field.

**What failed.** I first counted every read. Then an object stayed for a field that is zero after every load, which two tests forbid.

**Not chosen.** To note a stranger's use for the owner needs a claim, and a part with only final fields has none. Another threshold for the heap would only move the race with the collector.

**Tests.** The three of `IdleObjectsTest`. `alsoIfOtherDataFillsTheHeap` fails without the second fix, and `aCountThatAnotherObjectHasRaisedStaysUnlessThatIsRefused` without the third.

**Cost.** More idle objects stay in the heap while it has room. In a nearly full heap, up to 4 MB of objects are walked under the loop's lock at a time. Neither was timed.
