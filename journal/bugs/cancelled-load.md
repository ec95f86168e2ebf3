# A cancel during a load left a wrong transient field

A model's test found it (`signals/17`). It was named `cancelled-load`.

**How it showed.** A cancel made a transient field's initialiser throw. The plan went on, and all later callers read a value that was made from empty fields.

**Cause.** The load took the exception for a fault of the saved values, and ran the initialiser again on first values.

**Fix.** A load whose thread has had a signal does not recover from an exception. The caller gets it, and the next use loads again. To hold signals back instead would have made a slow initialiser deaf to cancels.

**Test.** `DisturbedLoadsTest.aCancelDuringALoadLeavesNoWrongTransientField`, and the next for interrupts and deadlines.

**Cost.** A counter for each interrupt.

**What is left.** An initialiser that swallows the interrupt and returns is taken at its word.
