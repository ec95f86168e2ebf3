# Readers of one large result ended a node

Find `recheck/02`. A model's test found it.

**How it showed.** 600 callers waited over HTTP for one result of 1 MB. Its node ran out of memory.

**Cause.** They all woke at once, and the node made a reply for each.

**Fix.** A console fetches a call's outcome for one reader at a time.

**Test.** `HttpApiTest.hundredsOfReadersOfALargeResultEndNoNode`.

**Cost.** Readers of one call queue. No speed was measured.

## Java clients did the same

**How it showed.** Threads waited for one result whose copies together took 512 MB, and ended a node with a heap of 256 MB.

**Fix.** `ResultRoom` counts the results' bytes that have yet to leave. Past a sixteenth of the heap, a call waits before its method runs and before its result is
copied, until its caller's member has nothing else waiting. So a slow caller uses up no other's turn. Only methods that have once given over 4 KB wait, and small calls
still pass large ones. A result under 256 KB is counted too once its lane is full, or thousands of them would pile up there.

Waiting after the copy would bound nothing. Dropping the copy and making it again would run `writeObject` twice.

The first version counted arguments too, and let a newcomer take a waiter's room. A model's test (`recheck4/05`) then had a result of 5 KB wait 17.8 s behind a stream of
arguments. Now arguments do not count, turns go in order, and results of up to 256 KB have a sixteenth of their own.

**Tests.** `MemoryTest.manyReadersOfOneResultEndNoNode` and `aSmallResultDoesNotWaitForAnEndlessStreamOfLargeArguments`.

**Cost.** Such a call may wait with its monitor held, and others then queue for it. A result of over 4 KB takes the loop lock once more.

**Not bounded.** Results that a method has made before it waits. For arguments, exceptions and joins, see `unbounded-bytes.md`.
