# The write path, replaced

**Problem.** Storing a write of 16 bytes took 16,800 instructions on the primary. The store, replication and the sets of records were 29% of the nodes' profile.
The entry was unpacked, compared, checksummed, patched and packed again, each record was parsed into an object on each node that it passed, and each of a write's two records went to the tail,
the log and both backups by itself. Under a crowded node's options a call costs 20 to 30 instructions and `Out.raw` 80, so the number of layers counts more than what each does.

Counts are from `bin/steps`, for a visit to a facility that is in the heap.
