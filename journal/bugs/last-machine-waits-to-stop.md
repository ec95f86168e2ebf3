# With `--drain-on-stop`, the last machine took 33 s to stop

A model's test found it (`stops/05`), before that fix was released.

**How it showed.** Its drain tried for 30 s to join a cluster whose controllers had no majority.

**Cause.** The [new drain on stop](drain-on-stop-leaves-one-machine.md) looked for another node only after it had joined.

**Fix.** It looks first.

**Test.** None in the project yet; the find's script shows it.
