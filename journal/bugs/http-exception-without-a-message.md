# HTTP said `failed` for an exception whose `getMessage` throws

**Find:** the case `bad` of the `guest` probes, by a model's test.

**How it showed.** A method wrote, and threw an exception whose message is made from a transient field. The outcome was `failed`, with `ThreadFailedError`, which says that the method may not have run.

**Cause.** The console's copy of the exception lacks that field, so `getMessage` threw, and ended the call's thread.

**Fix.** The outcome is `threw`, with no message.

**Test.** `OutcomesTest`.
