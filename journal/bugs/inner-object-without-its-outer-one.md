# An inner object that never uses its outer object does not borrow

**Find:** `borrow/03`, by a model's test.

**How it shows.** `dock.each(new Collector(due))` returns, and `due` is empty.

**Cause.** A member class counted as inner only if it had a field `this$0`, which javac leaves out when it is unused.

**Fix.** `CallbackTypes` asks whether the class is static. Such objects now pay for a loan, as other inner objects do.

**Tests.** `OwnCalls.anInnerObjectWithoutItsOuterOne`.
