# Four wrong assumptions about Ratis

**How it showed.** A review saw proposals park the controller's loop for 2 to 16 ms. It found the rest in Ratis's source.

**Cause.** `submitClientRequestAsync` and `setConfigurationAsync` wait for the server's monitor. A failed bind calls `System.exit`. The wait after stepping down is also the length of pause that deposes a leader, so 500 ms did. An `Error` from `Staging` ended the poller silently.

**Fix.** Both calls run on the log's worker. A failed bind fails only the seat, and `--log-port` fixes the port; see [controller recovery](../controller-recovery.md). The two uses of the wait get different values. `Staging` is checked at the start, and an error fails the seat.

**Test.** `RatisConsensusTest`, `RealControllersTest`.
