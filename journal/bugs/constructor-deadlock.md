# A constructor hung at a latch or a future (narrowed)

What [the earlier fixes](constructor-deadlock-at-a-method.md) left. A model's test found it.

**How it showed.** A constructor waited for a latch. The thread that would have opened it first called the object being made, and neither went on.

**Cause.** A latch or a bare `CompletableFuture` has no owner, so no probe shows the cycle.

**Fix.** A waiter that sees the maker in one such untimed wait for 60 s is refused before its call begins. The maker is left alone.

**Not chosen.** To let the waiter in would give it unset fields whenever a constructor is merely slow. A limit of 5 s would refuse the callers of every constructor that waits for a slow service.

**Test.** `MakingTest.itIsRefusedInTheEndAndTheMakerGoesOn`. `alsoTheThreadThatWouldOpenTheMakersLatch` asks for a result within 5 s, and is still marked.

**Cost.** Callers of an object whose constructor or hook is in one such wait for over a minute are refused, though it may end. 0.5.0 let them wait.

**Left.** The minute. A wait on another node is not seen. A queue, a semaphore or a condition may be waited for many times between two probes, so those do not count.
