# A slow restore brought deleted objects back

Find `leads/02`. A model's test found it.

**How it showed.** A restore that was paused went on after a second one had finished, and added 50 objects again that a client had deleted.

**Cause.** The check for an empty cluster was made once, and a node took any page from any command.

**Fix.** Each step of a `Restoration` is made on top of the one that the command saw, and each page names its step. The controllers and the nodes refuse a command that has been overtaken.

**Test.** `RestoreTest`, `RestoreStepTest.aCommandThatWasOvertakenChangesNothing`.

**Cost.** The controllers' log has a new format. No speed was measured.
