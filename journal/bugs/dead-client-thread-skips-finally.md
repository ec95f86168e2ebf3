# A pooled thread skipped its handlers, and lived on

Find `clients/06`. A model's test found it.

**How it showed.** A client's thread failed inside a block, during a slow query. Its transaction stayed in a thread-local, and later requests were confirmed and never committed.

**Cause.** Handlers were skipped from 200 ms after the death, or at once after an expulsion, whatever the thread.

**Fix.** An ordinary thread skips no handler, and its polls and waits throw again only after 5 s. For the runtime's threads the 200 ms run from the first error.

**Test.** `DeadHoldersTest.anOrdinaryThreadRunsItsHandlersHoweverLateItNoticesAndHoweverLongTheyTake`.

**Cost.** An ordinary thread that swallows its error keeps its locks for 5 s instead of 200 ms.

**Two promises.** A client that has lost its lease has lost its locks, and cannot get them back while it is cut off. Its handlers run all the same, since skipping them loses confirmed writes.
