# A drain failed the calls of an object that was never idle

It had no script. A model's test found it.

**How it showed.** An object whose calls always overlapped stayed on its node until the deadline, and the calls in it then failed, however new.

**Cause.** An object moves only when no thread is in it. Newcomers gave way for 50 ms from their own start, which only shifts a steady stream.

**Fix.** A node that is being drained keeps newcomers out of its borrowed objects for one second in two.

**Test.** `ResizeTest`.

No rule moves every object: a frame cannot move, and a waiter may need a newcomer to wake it. Those stay until the deadline.

**Cost.** Calls of such an object wait up to a second during a drain.
