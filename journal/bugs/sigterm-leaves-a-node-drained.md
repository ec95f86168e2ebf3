# A roll that was stopped as a drain began left the node drained

Find `tools/09`. A model's test found it.

**How it showed.** SIGTERM came just before the request to drain, and the node stayed drained.

**Cause.** The shutdown hook took the node back, and the main thread then drained it.

**Fix.** The request is a step that the hook waits for, and that does not begin after it.

**Test.** Only the find's script aims at that moment. `RollTest` covers the recovery.

**Cost.** None is known. No speed was measured.
