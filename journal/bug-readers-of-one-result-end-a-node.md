# Readers of one large result ended a node

Find `recheck/02`. A model's test found it.

**How it showed.** 600 callers waited over HTTP for one result of 1 MB. Its node ran out of memory.

**Cause.** They all woke at once, and the node made a reply for each.

**Fix.** A console fetches a call's outcome for one reader at a time.

**Test.** `HttpApiTest.hundredsOfReadersOfALargeResultEndNoNode`.

**Not tried.** A node still puts no bound on the replies that it makes at once, so Java clients can probably do the same.

**Cost.** Readers of one call queue. No speed was measured.
