# A cancel was dropped if its sender was evicted

A model's test found it (`signals/07`).

**How it showed.** A client cancelled a plan as it was cut off for 5 s. It joined again, saw no error, and the plan booked.

**Cause.** An expulsion failed the futures of the open interrupts, and forgot them. Nobody waits for a cancel's.

**Fix.** The next incarnation sends them again (`InterruptSender.succeed`). They keep their old sender and number, since under new ones a cancel that had arrived would count twice.
Their acknowledgement then goes to a member that is gone, so the answer to a question behind the copy stands for it.

**Cost.** An exit without a lease waits its 5 s if it has such a cancel. No message has changed.

**Test.** `SignalsInFaultsTest.aCancelOutlastsItsSendersEvictionOrTheSenderIsTold`.
