# `check-app` changed saved state

Find `operator/09`. A model's test found it.

**How it showed.** An added field's initialiser took four bays from a live pool, though the jar was never deployed.

**Cause.** The check joined as a full client with the new classes, so whatever a load ran could call the cluster.

**Fix.** The checked code gets a `Quarantine` in place of the runtime, which passes only a list of local operations. The report counts the objects whose load asked for more.

**Test.** `RollTest`.

**Dropped.** A cluster in memory, filled from the export, would try such objects to the end. But it would run their neighbours' load hooks and methods in the tool, with their
effects on databases and mail. Refusing such objects would have stopped the rolls of correct programs.

**Cost.** An object whose load needs the cluster is counted, and not checked. No speed was measured.
