# On 16 nodes, one pause ended an export

A model's test found it (`reports/06`).

**How it showed.** `weft export` was paused for 5 s. It exited with 1, though the cluster was ready.

**Cause.** A scan reported one fault once for each page that was under way, and so used up the export's retries.

**Fix.** `Scan.take` reports a fault once.

**Test.** `ErrorsInTurnTest.anExportFromSixteenNodesGoesOnAfterItsOwnPause`.
