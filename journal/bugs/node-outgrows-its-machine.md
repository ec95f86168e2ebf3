# A node takes more memory than its machine has

Find `design/18`, by a model's test. It is open, as `node-outgrows-its-machine`.

**How it showed.** By default, the nodes' heaps and their memory outside the heaps can together exceed the machine's. Set `-XX:MaxDirectMemorySize`.

**Cause,** as the tester read it. The heaps get 60% of the memory, the limit outside a heap defaults to as much again, and `MemoryBudget` judges the two apart.

**Fix.** None was tried, since lost writes and wrong answers came first.

**Test.** A case of `ServerTest` is expected to fail.
