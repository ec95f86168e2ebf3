# A Kotlin lambda's call on `this` copies if it uses a default argument or inlined code

**Find:** `borrow/14`, by a model's test.

**How it shows.** `dock.each { stamp(it) }` returns, and the booking is unsigned.

**Cause.** The call goes through a static stub or a local, and so had no [known shape](roundabout-call-on-this.md).

**Fix.** The same mark on the handle. The new programs showed three more gaps. A lambda inside `run { }` has its object under another name. A lambda may have captured another object of its class first.
And the class of a `crossinline` lambda names the inline function's class as its host, so it was no callback.

**Tests.** The differential suite's `KotlinCallbacks`. Of its 14 programs, 12 failed before.
