# The manual's roll went on although a machine had not come back

Find `tools5/09`. A model's test found it.

**How it showed.** One machine of four was restarted on a broken jar. `drain --cancel` and `status --wait` exited with 0, which by the manual means to go on.

**Cause.** The cluster was fully copied without the drained nodes, and `--cancel` waited for nothing.

**Fix.** After it has cancelled, it waits until its nodes are members, and fails at `--deadline`.

**Test.** The end of `ResizeTest`.

**Cost.** A script that cancels the drain of a stopped node, and only then starts it, gets exit code 1 after the deadline. The drain is cancelled all the same.
