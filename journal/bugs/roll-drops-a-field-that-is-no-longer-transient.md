# A roll lost writes to a field that the old code had as transient

Find `tools/07`, by a model's test.

**How it showed.** A shard went from a new node to an old one, and acknowledged bookings were gone.

**Cause.** Old code drops a saved field that it declares transient or static. The roll's check asked only whether old code can load the new state.

**Fix.** That load runs under `EvolvedCodec.keepingFields`, which refuses to drop a field.

**Test.** `TwoVersionsTest.aFieldThatTheRunningCodeWouldDropCannotBeRolledOut`, and `MisreadingTest`.

**Cost.** Such a change needs a restart of the whole cluster, or a new name for the field.

**Rejected.** Comparing states after a round trip shows nothing, since the field still has its default when the check runs.
