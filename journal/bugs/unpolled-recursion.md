# A recursion through two classes cannot be stopped

`unpolled-recursion`. A model's test shows it. Open, and no fix has been tried.

**How it shows.** Two classes' methods call each other with no loop. After `weft kill` the thread runs on, counts as stuck in library code, and keeps its lock.

**Cause.** `Polls.recursive` sees one class at a time, so neither method has a poll.

**What a fix needs.** A virtual call's target is not known when a class is woven. So every method that calls into another woven class would have to poll, in libraries too.
A poll also holds its thread back for a save, which would then happen in many more places.

**Test.** `UnpolledCodeTest.aRecursionThroughTwoClassesIsStopped`.
