# A failover doubled a permit that a running call had handed on

A model's test found it (`design/10`). It was named `permit-too-many`.

**How it showed.** A dispatcher took a permit for each job, and lost its node. The jobs' releases then left a `Semaphore(2)` with 4.

**Cause.** Every permit of a running call was saved as free.

**Fix.** Only one that a `finally` or a resource of the call is sure to release is saved as free. `PermitFinallys` asks each method on the stack, so a helper may take or release it.
That replaces the weaver's guess for holders and tasks, which took any handler of the method, even a `catch`.

**Test.** `FailedLockUsersTest.aFailoverFreesOnlyThePermitsThatAFinallyIsSureToRelease`, and `PrivateLockFencingTest.permitsThatADispatcherHasHandedOnStayTakenThroughAFailover`.

**Cost.** A stack walk for each permit that is taken inside an object. A call that releases with no `finally` loses its permit at a crash.

**What was considered, and not built.** To free all permits, and let as many later releases with no owner count for nothing. That loses none, but lets too many in while the jobs run, and changes the format.
