# Those who waited for one HTTP call got their 503 one after another

A model's test found it.

- **How it showed.** With the call's shard down, each of six callers was answered 3 s after the one before.
- **Cause.** Readers of a claim take turns, and each met the fault anew.
- **Fix.** In `Turns`, a fault also fails those who were waiting. Turns go by the key and no longer by its hash, so other calls do not queue behind it.
- **Test.** `ErrorsInTurnTest.allWhoWaitForOneCallAreAnsweredInTime`.
- **Cost.** A waiter may get a 503 where its own attempt would just have succeeded.
