# New code took the number of a lambda that an earlier release had saved

Part of `older-layouts`, the limit that [`tools/03`](added-lambda-takes-a-saved-ones-place.md) left. A model's test showed it. Partly open.

**How it showed.** 0.2.0 saved a lambda with `case 1`. One with `case 2` was added before it, and the saved one then answered false for 1.
Reading found the same for an anonymous class that 0.3.0 saved, beside a new one that differs only in the type that it catches.

**Cause.** The old hashes fit both, and the number then decided.

**Fix.** The old bytes do say whether the code was alone in its method. If it was, and several different ones fit now, the class has been edited and
the number means nothing. The object is refused (`AppLambdas.maybeAmong`, `NumberedClass.mayGoByNumber`).

**Tests.** `UnnoticedEditsTest.theKeysOfALoneLambdasSwitchInWhatTheSecondReleaseWrote` and
`MisreadingTest.aNewAnonymousClassDoesNotTakeThePlaceOfALoneOneOfFormat1`. Each failed without its fix.
The first case was also run on a cluster, before and after, with a backup that 0.2.0 itself wrote.

**Cost.** A lookalike that is added after the saved one is refused too, though the number happened to be right: the bytes and the new class are the same
in both cases. Take the addition out until the object has been saved again. No format changes.

**Still open.** Code that was not alone (`UnnoticedEditsTest.andThoseOfOneAmongSeveral`). The second of `case 3, case 1` is saved as the same bytes as the second of
`case 2, case 3`. So no load can refuse the edited class without refusing an unchanged one, whose data must open.
