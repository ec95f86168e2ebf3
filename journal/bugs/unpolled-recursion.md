# A recursion through two classes could not be stopped

**Find:** `unpolled-recursion`, by a model's test.

**How it showed.** Two classes' methods called each other with no loop. After `weft kill` the thread ran on, counted as stuck in library code, and kept its lock.

**Cause.** `Polls.recursive` sees one class at a time, so neither method had a poll. A virtual call's target is not known when a class is woven, so no look at other classes could be complete.

**Fix.** A recursion lasts only if some method in it calls twice, or hands a lambda on. Each such method now begins with a weaker poll, which looks only at faults. A dead thread there walks its stack, and is stopped if that method is on it six times.
A full poll would also hold living threads back for saves in many new places. And without the walk, a dead thread could be thrown out of the start of a library's clean-up.

**Left.** A living thread in such a recursion does not yield, as in any library call.

**Test.** `UnpolledCodeTest.aRecursionThroughTwoClassesIsStopped`.

**Cost.** A plain load and a branch at the start of each such method.
