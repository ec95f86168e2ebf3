# A call that succeeded at a full memory was stored as failed

A model's test found it.

- **How it showed.** The method ran, and the caller got `failed` with no result.
- **Cause.** Saving the outcome grows the call's claim. That was refused, the thread ended, and the next reader took it for dead.
- **Fix.** An outcome of up to 1 KB may use half of the reserve for slight growth. Any refused outcome is tried again each second, and the call stays `running`.
- **Test.** `FullMemoryCallsTest.aCallThatSucceedsWhileTheMemoryIsFullIsStoredAsSucceeded`, with a small and a large result.
- **Cost.** A waiting outcome is lost with its console, as a running call is.
- **Not chosen.** Letting every outcome in has no bound: 50,000 calls may each end with 1 MiB.
