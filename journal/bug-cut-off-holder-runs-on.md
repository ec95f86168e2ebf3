# A holder without a lease came back from a socket and went on

Find `history/02`. A model's test found it.

**How it showed.** A cut-off node's holder got its answer after the lock had passed on, and began a write to a file.

**Cause.** Only a list of blocking calls was followed by a look at the lease.

**Fix.** Every step that may reach the outside is preceded by one. Reads, accepts and the like are also followed by one, so that the error comes from the call that waited, and not from the first line of a `finally`. A handler waits for the lease's fate before it begins.

**Test.** `DeadHoldersTest.aHolderThatComesBackFromASocketWithoutALeaseBeginsNothing`.

**Cost.** One load of a flag at each such step, and larger woven code. Not measured.
