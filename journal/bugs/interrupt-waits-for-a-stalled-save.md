# An interrupt waits for its sender's stalled save (open)

What is left of `leads/07`, a model's find; see `interrupt-shows-a-lost-release.md`. Seed 2741 of the simulation first broke P3 in this way:
the sender has released a write on a node whose disk fails, and the head sleeps in an exposed object.

**Why both promises cannot hold.** The sender releases a write, and then interrupts a thread whose code can reach the outside. The save is stalled.
At 200 ms the sender's node cannot know whether it will end or be lost. If the interrupt is raised, the outside can learn of the release, and the
node may then be killed: an acknowledged write is lost (P5). If it is not, it is late (P3). The write is kept.

Waiting for the save at each release would make the interrupt look prompt, since `interrupt()` would be called later. It would arrive no sooner, and
every release would pay. Raising it and parking the head at its next instruction is no better: a head in the JDK or a library runs no woven code first.

**Test.** `LatenessTest.anInterruptIsInTimeWhileItsSendersSaveIsStalled`, expected to fail.
The simulation reports it apart from violations, under the three conditions that `InterruptsArePrompt` names. The mutants `no-early-interrupt` and `no-second-interrupt`
show that it excuses neither another head nor a late interrupt after the save.
