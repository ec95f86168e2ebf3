# Cold values that no copy can give

These come from reading the code, and have no tests. Each needs a damaged cold file.

- **`keys` may fail for a moment.** It reads on the loop the first byte of an entry whose changes are put off. If that value is damaged and not yet mended, the read throws.
  The listing could mark such a key as one to ask about, as it does with an intent.
- **An unsaved write can close its shard.** A primary that has lost both backups writes a whole value, which goes cold and is then damaged. After a restart its copy is the newest,
  so it must send that value before the shard opens, and no other copy has the version. Emptying that node's disk should let the others go on.
- **A value of an earlier release is mended only between copies with one mark.** A power cut just after an opening can leave the newest copy alone with its mark, with the same result.
