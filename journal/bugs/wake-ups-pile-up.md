# A timer that was always due piled up wake-ups

Find `objects/13`, by a model's test.

**How it showed.** Jobs that set their timer again with no delay filled their nodes' memory.

**Cause.** Each `set` writes a wake-up, and a firing dropped wake-ups only once nothing more was due.

**Fix.** While more is due, a firing keeps its first wake-up and drops the others. They leave the object's table in the same hold, so that no later timer relies on one.

**Test.** `BusyTimersTest`.

**Cost.** One more deletion for each such firing, which was only put off before.
