# A transaction's exception failed threads that it should spare

**Find:** `atomic/12`, by a model's test.

**How it showed.** A thread that queued for an object with a cache failed, since another had a private lock there. And a thread that awaited a `Condition` failed, though it had read no undone field.

**Cause.** A body with a cache is dropped. With a private lock in use the whole object was discarded, queue and all, so that the next body's lock could not have a second holder.
And every private waiter failed at any undoing, since [it cannot be woken](undoing-strands-a-waiter.md).

**Fix.** Only the body goes, and whoever asks for a private lock waits for the holders of the old ones, as after any replaced lock. A private waiter goes on if its marks name all that it
has read, and none of that can have been undone (`StaleFrames.mayHaveRead`).

**Still so.** A method with a `synchronized` block on an `Object` does not mark its reads, and one that has reached outside may have read through a static. Such a waiter fails, and rule 3 of the transactions now says so.

**Tests.** `BesideAnUndoingTest.aThreadThatQueuesGoesOnThoughAnotherHasAPrivateLockBesideACache` and `aPrivateWaiterGoesOnIfItHasReadNoUndoneField`.
`UndoingTest.aPrivateWaiterDoesNotSleepOnAnUndoneValue` guards the other side.

**Cost.** None is known.
