# `this::sign` changes a copy if `sign` has varargs

**Find:** `borrow/01`, by a model's test.

**How it shows.** `dock.each(this::sign)` returns, and the bookings are unsigned.

**Cause.** javac turns such a reference into a static lambda body, as it does one to an inherited `protected` method. That was taken for a lambda that has captured a variable.

**Fix.** `Captures` tells the two apart where the lambda is made: a receiver is `this`, or has just been checked for null. Its handle is then [marked](roundabout-call-on-this.md) as that of any reference.
The body cannot tell, since `b -> other.sign(b)` has the same one.

**Tests.** `OwnCalls.aReferenceWithVarargs` and the programs after it. `anotherObjectInAVariable` must still copy.
