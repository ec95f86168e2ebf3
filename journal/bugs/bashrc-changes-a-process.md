# Under sshd, `~/.bashrc` changed the environment of a local cluster's processes

Find `recheck9/02`, by a model's test of the fix of `tools5/04`, which caused it. No release had it.

**How it showed.** With `SSH_CLIENT` set, the nodes got the `JAVA_HOME` and `WEFT_OPTS` of `~/.bashrc`, and not the command's.

**Cause.** `HeldProcess` holds each process in `bash -c`, which reads that file when it seems to be run by sshd.

**Fix.** `--norc`, at no cost.

**Test.** `UnlistedProcessTest.underSshdAProcessKeepsItsEnvironment`.
