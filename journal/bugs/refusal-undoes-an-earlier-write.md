# A refused release undid its thread's earlier write without the monitor

**Find:** `core3/04`, by a model's test.

**How it showed.** A method without the monitor ran `prices.add(tariff.price())`, and then a `synchronized` method of its own object whose release was refused. It caught that and returned, and the price was gone.

**Cause.** The list was read before the call, so the `add` left no new mark, and the frame left its save to the next holder. That was the same thread, and a new holder passed over its own frames.

**Fix.** A new holder also saves first for a frame of its own that has left its save to it.

**Test.** `UndoingTest.aRefusalSparesWhatItsThreadWroteBeforeItTookTheMonitor`, directly and by a callback. It failed without the fix.

**Cost.** A call that has used a part, and takes its object's monitor after a save, encodes the state once more. It was not timed.
