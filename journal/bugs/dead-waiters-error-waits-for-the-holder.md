# A dead waiter's error waits for the holder (open)

Named `dead-waiter`. It came with the fix of `history/01`, a model's find; see `dead-waiter-runs-beside-the-holder.md`.

**How it shows.** An ordinary thread dies in `wait`, and has a `catch` or `finally` inside the `synchronized` block. Another thread keeps the monitor for
over 5 s. The error comes only after that.

**Why the promises cannot all hold.** The error reaches the caller through that handler. Within 5 s there are three choices, and each breaks something worse:

| choice | breaks |
| --- | --- |
| run the handler at once | P1: it runs inside the block beside the holder, which was `history/01` |
| skip it | the thread lives on with its process's own locks and files not cleaned up, which was `clients/06` |
| take the monitor from the holder | a thread that no fault has touched fails |

So it waits, as an interrupted `wait` does in one process. A thread from `Weft.start` ends with its error, so it skips the handlers and is in time.

**Test.** `LatenessTest.anOrdinaryThreadThatDiesInAWaitHasItsErrorInTimeThoughTheHolderStays`, expected to fail.
