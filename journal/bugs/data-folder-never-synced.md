# Folders and snapshots were not synced

Find `storage/04`, and the snapshot that Ratis installs. A model's test found it.

**How it showed.** In an emulated power cut that keeps only what POSIX promises, `DIR/data` was gone, and an empty cluster said ready.

**Cause.** Only the nearest parent of a node's folder was synced. Ratis syncs neither its folders nor a snapshot that it installs.

**Fix.** `PrivateFiles.createFolder` syncs each folder above that Weft could have written to, at every start. A seat syncs its folders before it votes, and a snapshot before it goes on from it. A local cluster syncs its copy of the application.

**Test.** `FolderSyncTest`, which records the syncs with the flight recorder. `RealControllersTest` does the same for an installed snapshot.

**Cost.** A few more syncs at each start, and for each installed snapshot. No speed was measured.
