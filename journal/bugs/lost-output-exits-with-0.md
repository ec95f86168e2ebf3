# Commands exited with 0 when their output was lost (reports/04)

A model's test found it.

- **How it showed.** `weft get`, `status`, `threads` and `locks` exited with 0 when their output went to a full disk.
- **Cause.** `System.out` hides errors, and nothing asked it.
- **Fix.** `Main` asks before it exits with 0. The servers are left out, since their output is a log, and so is a program under `weft run`.
- **Test.** `SavedStateViewsTest.aCommandWhoseOutputIsLostFails`, seen failing.
- **Cost.** A command also exits with 1 if the reader of its pipe has left, as `head` does.
