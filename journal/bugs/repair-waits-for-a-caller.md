# A waiter slept beside a free place until somebody called its object (core3/11)

A model's test found it, and showed that the script of `history/03` passed only because its own check made that call.

- **How it showed.** A notified thread took a place, and its write was void, since it followed a record that a crash lost. The next waiter went on waiting.
- **Cause.** An object was repaired only when a thread entered it or resumed there. The sweep after a new view looked at each thread's own dependencies, and a waiter has none of the later ones.
- **Fix.** That sweep also looks at the object that each head waits or runs in, and has it repaired.
- **Test.** `LostWritesTest.aRepairWakesAWaiterWhoseConditionItMakesTrue` with nobody calling, seen failing.
- **Cost.** One more look for each parked thread in each of the ten sweeps after a new view.

**Since then.** [Records travel with the thread](../keep.md), so no release that a surviving node has seen is lost or undone. This fix and its test are gone.
