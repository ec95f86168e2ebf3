# A refused release came as a failure that named no field (refusal-as-failure)

A model's test saw it with Scala 3 and a `ValueSet`.

- **How it showed.** A `synchronized` block inside a method was refused. The caller got `ThreadFailedError`, with "the service was broken off as it entered".
- **Cause.** The state had a transient field that can hold data, so the undoing discarded the object. It spares the saver, but this one still had a frame in the
  old body, and failed when it went on there. Scala 3 compiles `def f() = synchronized {…}` to such a block, and an `Enumeration` has transient fields.
- **Fix.** The error now has the refusal's text, with the field.
- **Test.** `Rollbacks.aRefusedBlockBesideACacheNamesTheField` and `soDoesOneOnAPrivateLock`, seen failing. They also check the next call.
- **Cost.** One reference for each object in the heap.
- **Not reproduced.** The report was that the call *after* the refusal fails. With Scala 3.3.6 on three nodes it was the refused call itself, six times in six, and the next two were right.
- **What that left.** The error was still no `RefusedError`, since a thread that lived on could catch the refusal and write where nothing is saved. It now lives on, and
  [is refused again](../failed-calls.md) at each save or call in the old body: `aRefusedBlockBesideACacheFailsNoThread`, `ObjectFailoverTest.aSwallowedRefusalComesAgainAndAcknowledgesNothing`.
