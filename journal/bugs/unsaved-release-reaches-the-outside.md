# A handler and a part's transient field showed a release that was then lost

**Finds:** `history/10` and `threads/08`, by a model's tests.

**How it showed.** A dead waiter's `finally` block wrote another thread's unsaved release to a file (10). A part of a loaded object printed one
through a queue in a transient field (08).

**Cause.** A frame was checked for unsaved records only when it was first exposed, and a dead thread takes the monitor back without the wait that a living one has.
A transient field's initialiser reads its static in no frame of the object, so a load exposed nothing.

**Fix.** A dead thread's handler in an exposed frame first waits for all that it could see to be saved (`Causality.mayRunHandler`). A load that reaches
outside exposes its object. Exposing at every read of a part's transient field would have made each library collection with a cached view wait for saves.

**Tests.** `UnsavedWritesTest.aDeadWaitersHandlerSeesAReleaseOnlyIfItIsSaved` and `UndoingTest.aPartsTransientFieldShowsNoUnsavedRelease`.

**Cost.** Such a handler is skipped if the saves take over 100 ms or are lost. An object whose load reads a mutable static no longer overlaps its saves, as was so already on the node that constructed it.
