# What could not be read was deleted

**How it showed.** With a `.DS_Store` in its seat's folder, each controller deleted its intact log, and the cluster forgot a drain.

**Cause.** The first name in the folder was taken for the log, and all but the newest readable seat was deleted. A want of permission looked like an empty folder. The same kind was elsewhere: a node deleted a last log file that had no readable frame, and did not start beside a file such as `log-1`; `weft prepare` deleted every folder in `cache/`; `cluster up` took over a user's `config.new`, `config.draft` or `weft-app`.

**Fix.** Each goes by its own exact names. A damaged log is set aside. A controller's log that cannot be opened is waited for: going on without it could start an empty era while the newest state is intact. Stray files inside the Ratis folder of a superseded log still go with it. A backup deletes only the draft that it made, and needed no change.

**Test.** `RatisConsensusTest`, `FolderTest`, `ClusterFolderTest`, `PrepareTest`.
