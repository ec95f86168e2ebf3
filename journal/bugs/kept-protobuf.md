# One kept protocol buffer broke `toString()` of others

Find `field/17`, found by a model's test.

**How it showed.** After one object had kept a message with a map, `toString()` of a fresh message on that node was refused.

**Cause.** Such a message reaches the process's descriptors, which so become parts. They are messages too, whose getters keep the texts that
they decode, and the barrier took that for a stranger's change.

**Fix.** A message is immutable, so a store in one of its methods without parameters only fills a cache. The same goes for descriptors,
which in protobuf 4 keep their options; the first fix had only been tried with version 3.

**Test.** `UnseenChangesTest.aKeptProtocolBufferLeavesOthersReadable`.

**Cost.** None. The descriptors are still saved with such a message.
