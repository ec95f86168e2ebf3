# A restore that was run again kept the numbers of its first try

Find `tools5/01`. A model's test found it.

**How it showed.** A restore into one cluster was killed. Another cluster was restored from the file, and used. The first restore was then finished, and gave lower fencing tokens and thread IDs.

**Cause.** Only the step to `CHECKING` raised epochs and terms, and a command that takes over goes from `FILLING` to `FILLING`.

**Fix.** The controller that is asked for such a step first submits `GoOnFrom`, a command that the log already had.

**Test.** `RestoreTest.aStoppedRestoreServesNothingUntilTheSameFileIsFinishedAndNumbersNeverRepeat`.

**Not tried.** Raising the numbers in `Step.advance` would replay existing logs to another state. Going through `CHECKING` again would,
if the command were killed there, make the next one take the half-filled cluster for one in use, and let it serve.

**Cost.** Taking over evicts every member once more. The cluster serves nothing then anyway.
