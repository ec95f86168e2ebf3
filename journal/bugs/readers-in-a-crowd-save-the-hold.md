# Readers in a crowd saved a failed holder's work

**Find:** `core3/10`, by a model's test.

**How it showed.** 300 calls without the monitor iterated a list and slept, and a holder then added to it. The readers returned, the holder was killed, and its write stayed.

**Cause.** With over 256 threads in an object, a save sets the parked ones aside, and ends their watch. Nothing began it again, so at their return their marks counted as changes.

**Fix.** A thread that was set aside is watched from the moment that it is mounted beside a holder. It takes its baseline at its next poll, which follows each blocking call.

**Test.** `UnseenChangesTest.readersInACrowdSaveNothingAndAWriterAmongThemLosesNothing`.

**Cost.** Such a reader stops the object twice, as any other beside a holder does. A change that the barrier cannot see is missed if it comes between the waking and that poll, and the holder has marked the same field and fails.
