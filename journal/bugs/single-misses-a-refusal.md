# Without the agent, a queueing child or virtual thread went on with no refusal

A model's test found it (`signals/19`).

**How it showed.** It queued for a monitor for 2 s after its signal, and then booked.

**Cause.** Nobody looked at a cancelled child, and `ThreadMXBean` knows no virtual threads.

**Fix.** A cancelled child that is blocked is watched for 200 ms. The verdict goes to each ancestor that passed the cancel on, and `cancel()`, `within`, `firstOf` and the parent's end ask for it.
A virtual thread is judged by its state and its stack. A verdict also no longer outlasts a body that throws an `Error`.

**Cost.** Those calls can wait for 200 ms. The JVM does not say which monitor a virtual thread waits for, so a private one is refused too.

**Tests.** `SignalsWithoutTheAgentTest.aCancelThatFindsAChildQueueingIsRefused` and `aDeadlineThatFindsAVirtualThreadQueueingIsRefused`.
