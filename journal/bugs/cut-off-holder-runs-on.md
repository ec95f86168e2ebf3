# A holder without a lease came back from a socket and went on

Find `history/02`. A model's test found it.

**How it showed.** A cut-off node's holder got its answer after the lock had passed on, and began a write to a file.

**Cause.** Only a list of blocking calls was followed by a look at the lease.

**Fix.** Every step that may reach the outside is preceded by one. Reads, accepts and the like are also followed by one, so that the error comes from the call that waited, and not from the first line of a `finally`. A handler waits for the lease's fate before it begins.

**Test.** `DeadHoldersTest.aHolderThatComesBackFromASocketWithoutALeaseBeginsNothing`.

**Cost.** One load of a flag at each such step, and larger woven code. Not measured.

**A race in that test.** It failed once in CI. It let the controllers go on as soon as the client had failed, but each member gives up 4 s after its own last renewal, and
those lie up to 0.5 s apart. The logs show that one node had not given up and got its lease back, and a holder there may go on. The test now waits until the holder's node has given up too.
