# An ordinary thread failed between two calls, and was never told

Find `core4/08`, by a model's test.

**How it showed.** An ordinary thread gave out `Weft.currentThread()`. Its process was paused for over a lease while it was between calls. Its `setOnEnd` timer fired, `interrupt()` on its handle did nothing, and it ran to its end with no error.

**Cause.** A dead ordinary thread that was outside all calls and monitors took a new ID at its next call, whether or not it had had its error.

**Fix.** If its handle is out, its next use of Weft throws the error once, and the one after that gets the new ID (`CurrentSegment.isReborn`).

**Test.** `ToldDeadTest.anOrdinaryThreadWhoseHandleIsOutHearsOfItsDeathBetweenCalls`.

**Cost.** A pool's thread that has once called `Weft.currentThread()` gets one `ThreadFailedError` after its process is evicted, though its present task may be another.
