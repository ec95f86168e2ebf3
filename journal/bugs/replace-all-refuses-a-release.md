# A replaceAll had another thread's release refused

**Find:** `core4/06`, by a model's test.

**How it showed.** A call without the monitor ran `replaceAll` on a concurrent map, with a `synchronized` getter. The holder's release threw `RefusedError`.

**Cause.** `replaceAll` counted as an update that tears its container, though it only stores values.

**Fix.** A save no longer waits for it in the JDK's own containers, which are whole at each callback.

**Test.** `MidwayTest.aReplaceAllOfAConcurrentContainerMayWaitForTheMonitor`.

**Cost.** Another thread's save may take along the values replaced so far, as with a loop of `put`.
