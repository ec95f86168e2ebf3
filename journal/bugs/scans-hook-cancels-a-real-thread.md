# A scan cancelled running threads through the copy's load hook

Find `connect/05`, by a model's test.

**How it showed.** Three plans ended as cancelled after a scan.

**Cause.** `ThreadHandle` had no refusal for a scan's code.

**Fix.** It refuses an interrupt, a cancel and a join.

**Test.** `ScanTest.itsCodeMayNotSignalAThread`.

**Cost.** A class whose hook cancels a thread cannot be scanned while it has one.
