# A backup replaced a file that appeared while it ran

Find `operator/04`. A model's test found it.

**How it showed.** Two backups to one name both exited with 0, and the file had only the later one's objects.

**Cause.** The name was tested at the start, and taken at the end by `rename`, which replaces.

**Fix.** The finished draft is given its name by `link`, which refuses. `init` and `rekey --out` had the same gap, and write under a lock file.

**Test.** `BackupFileTest.aFileThatAppearsMeanwhileIsNotReplaced`. The race of two `init` commands has no test.

**Cost.** A backup's file system must have hard links.
