# A refused call's handler gives back what the undoing has (open)

A model's reading of [a like fix](handler-repeats-an-undoing.md) suspected it, and a model's test showed it. Its name is `refused-call-gives-back-twice`.

**How it shows.** A call without the monitor takes one of three tickets, adds a value that cannot be saved, and calls another object. That is refused, its `finally` gives the ticket back, and there are four.

**Cause.** The refusal undoes the call's writes, but the call lives on. So its handler's write is saved like any other.

**No fix was built.** To fail the object over at any later change, as for a failed call, would also fail a call that catches the refusal and stores something else.
A fix could undo the later writes if the refusal leaves the call, but a handler that unlocks or calls out has saved them by then.

**Test.** `RefusedCallsHandlerTest`, which is marked.
