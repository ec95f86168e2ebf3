# A stack overflow leaves an object or a client hanging

Find `frames/09`, by a model's test. It is open, as `stack-overflow`.

**How it showed.** A recursion overflows its stack while it uses a shared object. That object, or the whole client, can then hang.

**Cause,** as the tester read it. The stack overflows inside the runtime, which probes for room only after 256 steps without parking. In a client that leaves the loop's lock held.

**Fix.** None was tried, since lost writes and wrong answers came first.

**Test.** A case of `StackOverflowTest` is expected to fail.
