# A dead waiter's handlers ran inside another thread's hold

Find `history/01`. A model's test found it.

**How it showed.** A thread died in `wait`, called from another object or member. Its `finally` ran at once, beside the monitor's holder.

**Cause.** Only a frame in the object itself regained the monitor. Other members did not know that the thread was waiting.

**Fix.** `Reclaims`. Before a dead thread runs a handler inside a monitor, it asks the owner, which queues it if it had let go, and keeps the monitor for it until the fence. A thread of the runtime's skips the handlers after 200 ms. An ordinary thread queues as long as it takes. A `finally` that begins with `unlock` is checked after that.

**Test.** `DeadHoldersTest.aDeadWaitersHandlers…`, two cases.

**Cost.** A round trip before such a handler. An ordinary waiter with a handler inside the block gets its error only when the holder has left, which may be after 5 s.

**Why that limit gives way.** The handlers must run (`clients/06`), must run under the monitor, and come before the error. A holder may stay for any time, so all three cannot hold within 5 s. Lateness loses nothing.

If the monitor's own node is lost, see `handlers-overlap-in-a-lost-monitor.md`.
