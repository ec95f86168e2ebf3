# A kept date breaks its zone on the node

Find `planner/06`, by a model's test. It is open, as `pooled-value-is-claimed`.

**How it showed.** Once objects keep a Joda `DateTime`, other code on their node can be refused when it makes dates in that zone.

**Cause,** as the tester read it. The state reaches the process's pooled zone, whose cache of offsets is then claimed as a part. `CacheStores` knows no stores into arrays.

**Fix.** None was tried, since lost writes and wrong answers came first.

**Test.** A case of `HiddenState` is expected to fail.
