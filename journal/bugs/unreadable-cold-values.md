# Cold values that no copy can give (fixed)

Each case needs a damaged cold file.

- **`keys` failed for a moment.** It reads the first byte of an entry whose changes are put off, and that read threw until the value was mended. Such a key is now marked as one to ask about, as an intent's is.
  Test: `WholeShardTest`, with a pretended failure. A migration's pass made the same read on the loop. It now takes such a state for a new one, which it is; that has no test.
- **An unsaved write closed its shard for good.** A primary that had lost both backups wrote a whole value, which went cold and was then damaged. After a restart its copy was the newest,
  so it had to send that value before the shard could open, and no other copy had the version. After 10 s it now [leaves the shard to the others](../../docs/internals/replication.md#cold-values). Test: `ColdCopiesTest`.
- **A value of an earlier release is mended only between copies with one mark.** A power cut just after an opening can leave the newest copy alone with its mark. The same cure applies, but this case has no test.

| other cure | why not |
| --- | --- |
| Keep unsaved values in memory | A node that has restarted does not know which of its values are saved. Nor would that help the third case |
| Drop the copy | A read can fail for a while and then work, and the copy may have the only sound value of another key. One that is only withheld still answers for those |
