# A running call signalled a write, and a crash lost it

Find `frames/02`, by a model's test.

**How it showed.** A second call saw the signal and returned 42. After a kill the field was 0.

**Cause.** Only a task's signals caused a save.

**Fix.** `CallSignals` marks the call, and a reader of the object saves for it. Before a signal outside the state, the call saves by itself. Nobody is refused for such a save.

**Test.** `UnlockedCallsTest.aWriteThatARunningCallHasSignalledOutlivesTheNode`.

**Cost.** Not measured. Each signal in a call looks its frame up. A reader beside a running call that has signalled stops the object for a save.

**What failed.** A save that took the holder's writes along broke `OverlapTest.aCallWhoseChangeIsUndoneUnderItFails`, and would spread `half-a-hold`. A call that only fed a queue from its state saved before each element; it now asks the barrier (`aCallThatOnlyGoesOnSignallingDoesNotSaveEachTime`). A store into a static was missed at first, since its hook comes before the call is exposed.

**Left.** A write to a holder's field, and a state that cannot be saved just then. Signals that wake nobody cause only 16 saves by one call, or a loop that draws IDs from a static would take quadratic time.

**What a tester then found** (`latch/01`, `07`, `08`). A loop that took from a queue saved each element, so waking signals have a bound too. A log line split a private lock's section, and no longer saves there.
A getter waited 13 s for a signaller in `BigInteger`, so these saves give up after 100 ms. Each widens the gap that is left. `SavesBeforeSignalsTest` has a case for each, which fails without its repair.

**Narrowed.** A call that ran for long, such as a worker's loop, never saved before a signal again once it had used up its 16 or 64. It now does while such saves have taken under a tenth of the time since its first
(`UnlockedCallsTest.aCallThatHasSignalledOftenSavesAgainOnceItHasTheTime`). So a loop that signals all the time can spend that tenth on saves, and reads the clock at each signal. A burst still has the gap.

## Sends have no ration

A signal that threads tell each other things by now always has its save, and that waits for as long as it must. Three things keep ordinary loops fast, and none is a guess at time: to take from a queue sends nothing, nor does a latch
that is open, nor a `StringBuffer` that its frame has made since its last signal. A loop that writes and sends in each round does save in each.

**Still rationed,** on purpose: I/O, counters, concurrent maps and plain statics. A batch that logs or counts each element is ordinary Java, and a save for each makes it quadratic. The test is `orByACounterAfterManyOthers`.

**Not chosen.** Whoever hears could save for the signaller, as a reader of its object does. But nothing shows who has heard a static or a file, so each call on the node would pay for a busy loop's state.

**A wrong guess.** A new buffer seemed private until the next signal. One that `computeIfAbsent` makes is published by the signal before it.
