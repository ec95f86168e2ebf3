# A second crash just after a start was reported as damage

A model's reading of the storage code gave this as a lead; a unit test then showed it.

- **How it showed.** A node that crashed while it was receiving a copy, started, and crashed again before its first write, logged that its log was damaged,
  rewrote it and kept the old files. No data was lost.
- **Cause.** A start forgets half-received copies, and freed the log's files up to the floor that followed from that. No frame had recorded that floor,
  so the next start found less log than the last frame asked for.
- **Fix.** A start frees files only up to the last frame's floor.
- **Test.** `RecoveryTest.aSecondCrashJustAfterAStartIsNoDamage`, seen failing.
- **Cost.** Those files stay until the node's first write.
