# The results of ended threads filled the heap, and the runtime's own threads pushed others out

Finds `stress/02` and `threads/04`, by a model's tests.

**How it showed.** 1,208 plans of 16 threads, each with a result of 20 KB that was joined and dropped, ended a node. And 70,000 remote joins made an origin forget a thread.

**Cause.** `EndedThreads` held the last 131,072 results strongly, and every thread took a place, also the one that encodes a result for a remote joiner.

**Fix.** A result is held strongly only if the thread is *named*: code has asked its handle for the ID (which sending or saving the handle does), or has called
`currentThread()` in it, on any member. That last fact travels with the head. Other results are held softly. Of a failure only the message is kept. The runtime's own threads and a retry's attempts take no place unless named.
`PlainThreads` does the same. Holding everything softly would have broken the promise of 100,000 at the next collection.

**Tests.** `PlainLoadTest.resultsThatNobodyCanAskForLeaveTheHeapAndTheOthersStay`, `EndedThreadsTest.answeringJoinsMakesAnOriginForgetNoThread`.

**Cost.** A bit in the baggage. A join by an ID that was only read from a tool or a log may be refused once the thread has ended. The results of named threads
are still bounded in number alone: the promise allows nothing else short of writing them to disk.
