# Some of a callback's calls on `this` copy their arguments

**Find:** `borrow/02`, by a model's test.

**How it shows.** A callback signs a booking through a cast, an inherited `protected` method or an inner object's constructor. The call returns, and the booking is unsigned.

**Cause.** `CallsToSelf` knew a call on `this` by the instructions before it. Any other shape made an ordinary call.

**Fix.** The reader marks the handle that a callback's copy has for `this`. A call on that handle lends its arguments if the callback is on the stack (`OwnCall`).
The same shapes hid a callback that gets a part of its object, so it changed a copy of the result. `PartsOfSelf` now follows `this` through them, and such a callback runs in its object.

**Tests.** The differential suite's `OwnCalls`. Of its 23 programs, 17 failed before.

**Cost.** A roundabout call with a mutable argument walks the stack. A plain one still announces itself, and does not. A static helper's call now borrows too, as in one process.

**Rejected.** The mark alone would be cheaper. But a callback can give `this` to the dock, whose own calls would then lend until its next load.
To mark every captured handle of the maker's class would make `b -> other.sign(b)` lend, where the manual promises a copy.
Only the writer knows for certain which value is its body. To send that would change the format, and saved listeners would lack it.
