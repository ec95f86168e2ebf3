# `status --json --wait` printed no JSON

The script of `design/14`, a model's test, met it once that find's shard waited for an operator.

**How it showed.** If the cluster was not ready in time, the command printed only an error, and a script had nothing to parse.

**Cause.** The wait threw before the report was made.

**Fix.** The wait ends with the last status. The command prints it, and exits with 1 as before.

**Test.** `MissingMachineTest`.
