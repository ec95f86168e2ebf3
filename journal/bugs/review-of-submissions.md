# What a review of submissions found

The nine rules of [the manual](../../docs/submissions.md) were held against the code, sentence by sentence.

## Fixed

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A customer was charged twice. A front end had committed the ID, a submission repeated it, and its next attempt came two days later | Only a commit named the submission that keeps an ID | A repeat records the ID anew, with its first result (`TransactionIds.takeOver`) | `InProcessSubmissionsTest`, `anIdThatItHasOnlyRepeatedIsKeptToo` |
| A submission that joined a thread which a drain had failed never ended. A failure with those words was tried again about 135 times a second | Drains and outages are told by the words of the reason, which a handle in the task or in a step gives to every attempt | Only the attempt's own death is a drain. An outage with the same reason as the last counts as a failure | `FailingSubmissionsTest.anOldDrainThatEachAttemptMeetsAgainIsItsOwnFailure` |
| Without the agent, a step in a static method of a shared class was refused. A cluster ran it | Any frame of a shared class was taken for a call | Static methods are left out | `Everywhere.aStepIsRefusedWhereNoAttemptCouldGoOn` |
| An ID with a line break made a line of its own in the console's log | The message of a cancel, an interrupt or a kill was logged as it was | Control characters become `?` | `DurableCallsTest.anIdMakesNoLineInTheLog` |
| A durable call with `mustExist` made its object in a later attempt | Its task dropped the flag | Each attempt looks first | `DurableCallsTest.aLaterAttemptDoesNotMakeAnObjectThatMustExist` |
| By the code, an attempt that outlived a cancelled drain had no grace in the next; and `check-app` printed the control characters of an ID or a key | | The time is cleared when the drain ends; they become `?` | none |

## Open

All but the last were found only by reading.

| suspicion | trigger | where | cure |
| --- | --- | --- | --- |
| A transaction can still count twice | Two submissions that run at once use one ID. The one that committed it ends, and the other begins an attempt over a day later. Or memory was full at the repeat, which no test covers | `TransactionIds.takeOver` | Store a list of keepers, and let the repeat wait for room |
| The same | It is committed by an executor's thread, or by a thread that was started inside a shared call on another node, and is repeated over a day later | `SubmittedTasks.keeper` goes by the Java thread | Carry the keeper with the thread's context |
| A durable call outlasts its `timeoutMs` | No attempt begins, since its method has gone or the heap has no room | Only `ExposedCall.call` reads the limit | Store the deadline in the head, and end it in `Turns.assign` |
| A durable call gets 503 for ever | Its arguments cannot be saved | `DurableCalls.submit` passes the refusal on, and `Router` says to try again | Give 400 unless memory is full |
| Large tasks or steps could fill a heap | Many of tens of MB at once. Single steps of 30 and 60 MB passed on heaps of 512 MB | Requests pass neither `ArgumentRoom` nor `LargeTransfers` | Take room there |
| A step under `synchronized (new Object())` runs | Any monitor that is no shared object's. The manual says so | `Attempt.beforeStep` | None is needed: such a monitor guards nothing that a later attempt has |
