# `/readyz` said 200 during a restore

Find `tools5/08`. A model's test found it.

**How it showed.** After a killed restore every call failed, and `/readyz` still answered "ready".

**Cause.** It looked only for a leader and for served shards.

**Fix.** It also needs that no restore is under way.

**Test.** `ReadinessTest.aClusterServesWithoutAControllerButNotDuringARestore`.

**Cost.** None is known.
