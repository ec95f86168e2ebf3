# An object's virtual threads starved their saver

Find `chain/09`, by a model's test.

**How it showed.** A method gave 12 tasks to virtual threads, and each called a `synchronized` method. Within about ten calls the object hung with its monitor held.

**Cause.** A thread that is kept out during a save looped on `Thread.yield`. Once all the JDK's carriers had such a thread, a saver that had parked got none.

**Fix.** The application's virtual threads nap instead, from 20 µs up to 1 ms. They keep their interrupt status and their permit.

**Test.** `VirtualTasksTest`.

**Cost.** Such a thread can go on up to 1 ms after the save. Its next `park` returns at once, which Java allows.

**A mistake in it.** At first every ordinary virtual thread napped. Those of the simulation are on its own scheduler, and a real timer broke its determinism. Now only threads on the scheduler of the JDK nap.
