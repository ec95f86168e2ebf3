# A save hung while a static initialiser waited for a lock

A model's test confirmed this suspicion from [core4/07](initialiser-freezes-an-object.md).

- **How it showed.** One call had a static lock, a second ran an initialiser that needed it, and a third waited for that class. A release then hung the object.
- **Cause.** The JVM reports the third as runnable, so the saver waited for it. Letting the initialiser run on did not help, since the lock's holder was stopped.
- **Fix.** After half a second, and only while some initialiser is waiting, the saver reads the JVM's thread dump. A thread that waits there for one of the
  application's classes counts as blocked. Like any such thread, it must pass the barrier when it wakes.
- **Test.** `MidwayTest.aSaveGoesOnWhileAStaticInitialiserWaitsForALockOfAnotherCall`, seen failing.
- **Cost.** Such a save takes half a second or more for each waiting thread, and each dump stops the JVM briefly. The fix depends on the wording of HotSpot's dump, which the test guards.
- **Not taken.** Thawing the object for a while does not help if the lock's holder has changes, since it saves before it unlocks. Taking an unchanging stack for
  a wait is a guess, and a wrong one would tear a save.
- **A failed attempt.** The first version asked for the dump with no arguments, which the JVM refuses. The test caught it.
