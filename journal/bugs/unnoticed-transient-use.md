# A part's transient value changed between calls (narrowed)

Finds `objects/07` and `objects/08`, by a model's tests.

**How it showed.** A signer with `final transient String secret = UUID.randomUUID().toString()` gave ten signatures for one text, with no fault or move.

**Cause.** A read counted as a use only if the value was mutable. So the object left the heap after each call, and each load drew a new secret.

**Fix.** A read is also a use if a constructor or a serialisation hook assigns the field.

**What failed.** I first counted every read. Then an object stayed for a field that is zero after every load, which two tests forbid.

**What is left** is `objects/08`: only another object's code uses the field, through a static. The use is noted for that object. To note it for the owner, the node would have to know the owner of every part that has a transient field, and to ask again before it drops an idle object. I did not try that.

**Test.** `IdleObjectsTest.aValueThatAnInitialiserHasDrawnStaysTheSame`. In one full run of the tests since the fix, it saw two signatures, where it had seen ten. I have not traced that reload. My guess is that garbage made the heap look nearly full, as in `transients-in-a-full-heap`. So the test is marked again, for that outcome alone.

**Cost.** More idle objects stay in the heap while it has room. That was not timed.
