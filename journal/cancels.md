# Cancels and deadlines

**Problem.** A plan that was interrupted while it queued for a lock still booked, seconds later. A killed parent left its children running, and no plan could have a deadline.

**One status, several signals.** The JDK clears the interrupt status without telling anybody, and a thread can have a cancel and several deadlines at once. Weaving every JDK wait
would miss library code. So `Signals` remembers how it left the status, and each of its methods first looks whether that has been cleared since. While one signal waits behind another, a timer looks every 10 ms.
The class is in `api`, so plain threads and the cluster share it. A thread with no cancel, deadline or child has no instance, and pays a null check at each hop and entry.

What this cannot see: JDK code that takes the status off for a while and puts it back, such as `CompletableFuture.join`. If another signal comes just then, the two merge.

**The route** is that of interrupts, with a kind. A later interrupt of one sender used to stand for all its earlier ones, and would have swallowed a cancel that it overtook. So numbers are compared within a kind.

**The deadline's clock.** None of the three options was measured.

| option | flaw |
| --- | --- |
| a timer at the origin that sends a cancel | needs the origin to be reachable, and can land after the scope has ended |
| a cluster time | each conversion errs early, so a deadline would come sooner with every hop |
| the time left (chosen) | journeys do not count. So a member that knows the scope keeps its own time, and cluster times count what a journey takes beyond 100 ms |

**Children** travel with the parent's head, which cancels them. The head can be lost, so a child's origin also asks for the parent's end, once for each parent. Both can happen, so the child counts only the first.

**Plain objects.** No wait for a JVM monitor can be ended. Refusing `cancel` and `within` there would refuse most unit tests, so only `tryLock` is.
