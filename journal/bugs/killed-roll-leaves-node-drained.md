# A killed roll left a node drained

Find `operator/08`. A model's test found it.

**How it showed.** After `kill -9` of a roll, the next one refused to run, or left the node drained for good.

**Cause.** Only a shutdown hook took the node back, and the next roll took it for one that an operator had drained.

**Fix.** The roll notes the node in `roll.drained` before it drains it. The next roll, or `cluster up`, takes it back. `weft drain` of that node removes the note.

**Test.** `RollTest`.

**A first attempt hung.** The killed roll had already sent SIGTERM, so the node looked alive when the test started the dead processes, and was gone a moment later. The next roll
then waited for it. It now starts that one node itself.

**Cost.** None is known. No speed was measured.
