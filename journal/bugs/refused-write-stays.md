# A call was refused for another's change, and its own write stayed

Found by a model's test, while it fixed the saves of tasks.

**How it showed.** A call added an entry, and a third call's save took that along. Another running call then put an unsavable value into the same queue. The first call got `RefusedError`, and its entry stayed.

**Cause.** Its save has the field as it stands, and nothing says whose value is at fault, or which of its own writes are saved.

**Fix.** If the refused save had another thread's changes in the call's fields, and the object has been saved since the call began, the call fails with `ThreadFailedError`. That says that the outcome is unknown, and quotes the refusal.

**Test.** `TaskOutcomesTest.aCallThatIsRefusedForAnothersChangeToItsOwnFieldLeavesNoWrite`.

**Cost.** The call that is at fault can get that error too, and a `Retry` then repeats it.

**Not built.** Waiting until the other call has mended its value or been refused. That call may be waiting for this one.
