# A transaction and a plain call hung a new object

A model's test found it (`atomic/09`). It was named `first-use-hangs`.

**How it showed.** Both came to a new object whose constructor takes the monitor, and every later call hung.

**Cause.** The plain call became the maker just before the transaction took the monitor. The transaction's undoing then awaited a maker that needed that monitor.

**Fix.** A transaction keeps a monitor only if the object has no maker. Otherwise it lets go and waits again.

**Test.** `DisturbedLoadsTest.aTransactionAndAPlainCallCanMakeAnObjectAtOnce`.

**Cost.** In that race the transaction queues twice.
