# Timers fired out of order after a firing that never began

A model's test found it (`objects/06`). It was named `timers-out-of-order`.

**How it showed.** A load hook threw once, and "close" then fired before "open".

**Cause.** After any failed firing the first timer was put off, though its method had not run.

**Fix.** The node remembers which timer's method a firing has called, until that is saved. Only that timer is put off. The same holds for the second call after an `@Atomic` timer has thrown.

**Test.** `DisturbedLoadsTest.timersKeepTheirOrderAfterALoadThatThrew`.

**Cost.** A map entry for the length of each firing, and one more visit after such a failure.

**What is left.** While an object is on loan its firings come from another node, and any failure still puts the first timer off.
