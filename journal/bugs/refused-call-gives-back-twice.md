# A refused call's handler gives back what the undoing has

A model's reading of [a like fix](handler-repeats-an-undoing.md) suspected it, and a model's test showed it. Its name is `refused-call-gives-back-twice`.

**How it shows.** A call without the monitor takes one of three tickets, adds a value that cannot be saved, and calls another object. That is refused, its `finally` gives the ticket back, and there are four.

**Cause.** The refusal undoes the call's writes, but the call lives on. So its handler's write is saved like any other.

**Fix.** The call may change no field again that its refusal has undone (`RefusedCalls`). Its next save is refused, and undoes that too. If another thread's save comes first, the object fails over.

**Not chosen.** To refuse every later change would also refuse a call that catches the error and counts it in another field. To throw at the store would cut its handlers short.

**Test.** `RefusedCallsHandlerTest`.
