# A save broke a subclass of `ConcurrentLinkedQueue`

Find `design/21`, by a model's test.

**How it showed.** The queue's next use spun for ever, with the object's monitor held.

**Cause.** `JdkSuperclass.write` read a shallow copy, which shared the live queue's nodes. The read moved the copy's head on, and linked the old head to itself. The live queue still began there.

**Fix.** The JDK's own `toArray` reads the live queue, past any override. A walk of its nodes was not chosen, since it would have to repeat the JDK's handling of concurrent removals.

**Test.** `QueueSubclassTest`.

**Cost.** Each save of such a subclass copies its nodes once. That was not timed.
