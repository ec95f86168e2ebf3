# After a roll, a client that lost its lease once was shut out

Find `tools/05`. A model's test found it.

**How it showed.** A `weft run` client outlived a roll and was paused for 5 s. Every call failed from then on, and the process did not exit.

**Cause.** The controllers compared its code with the nodes' at every join, and a refusal is final.

**Fix.** They compare it only at a process's first join.

**Test.** `LeaseTest.aClientThatHasOutlivedTheNodesCodeJoinsAgain`.

**Cost.** None is known. No speed was measured.
