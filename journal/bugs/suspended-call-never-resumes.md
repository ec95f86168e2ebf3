# The caller of a suspending function got no result

**Find:** by a model's test. Its name is `suspended-call-never-resumes`.

**How it showed.** A coroutine called a shared Kotlin `suspend fun` that really suspended. It was never resumed.

**Cause.** The continuation is an argument, so the function resumed a copy. The rest of the caller's code ran in that copy, on the owner.

**Fix.** The call is refused when it returns Kotlin's mark for a suspension (`Suspensions`). Its continuation is wrapped in one that resumes nothing, so that the caller's code does not run after its error too.
A function that returns without suspending works as before. The function's own code still goes on when it is resumed.

**Not chosen.** To block until the function is resumed would hang a dispatcher with one thread, if the function waits for another of its coroutines.

**Tests.** `KotlinCallbacks.aSharedFunctionSuspends` and `suspendingFunctionThatReturns`.

**Cost.** A coroutine that needed no result, and relied on its copy to go on, is refused.
