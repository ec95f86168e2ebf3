# Many large results at once ended a console

A model's test found it.

- **How it showed.** 600 calls with keys and results of 750 KB ended a console with 512 MB.
- **Cause.** Results came faster than they could be saved, and each waited in the heap.
- **Fix.** `UnsavedOutcomes` keeps a thirty-second of the heap for them. Others wait in temporary files.
- **Test.** `LargeAnswersTest.theConsoleOutlivesManyLargeResultsAtOnce`, and `UnsavedOutcomesTest`.
- **Cost.** A console that is killed may leave such files behind.
- **Not chosen.** Admitting calls by the size of their method's earlier results misses the first burst.
