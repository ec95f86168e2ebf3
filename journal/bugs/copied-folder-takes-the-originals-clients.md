# A copied folder took its original's clients

Find `operator/05`. A model's test found it.

**How it showed.** A copy that started while the original was stopped kept its ports and keys, so the original's clients wrote to the copy.

**Cause.** A folder got new ports and keys only if its ports were taken.

**Fix.** `FolderHome` records the folder's path and its device and inode. A folder that matches neither is a copy: `cluster up` gives it new ports and keys, and until then everything else refuses it.

**Test.** `ClusterCommandTest`.

The inode alone would not do: device numbers can change at a boot, and a folder that is put back from a copy has a new inode at the old path.

A second test found the gap in that (`recheck/01`): after `mv` and a copy back, one folder has the inode and the other the path. The one at the path is the original. `FolderHomeTest` shows it.

**Cost.** A move to another file system counts as a copy. A folder of 0.2.0 is marked at its next `cluster up`, so copies made before that are not told apart.
