# A roll took back a node that an operator had drained meanwhile

Find `tools5/03`. A model's test found it.

**How it showed.** During a roll, `weft drain` said that a node could be stopped. After the roll that node served again.

**Cause.** The roll went by what was drained when it began.

**Fix.** It asks when it comes to the node, before and after it writes `roll.drained`. `weft drain` removes that note after its mark as well as before, so one of them sees the other.

**Test.** `RollTest.duringARollAnAddedNodeGetsTheNewCodeAndADrainedOneStaysDrained`. It does not aim at the moment of the note.

**Cost.** A roll asks for the view twice more for each node.
