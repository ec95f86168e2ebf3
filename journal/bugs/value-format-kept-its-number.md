# The value format changed and kept its number

A model's review found it.

**How it showed.** 0.3.0 wrote layouts that 0.2.0 cannot read as value format 1, in backups of format 1. So 0.2.0 restored such a backup, and failed only when an object was loaded.

**Cause.** The hashes of saved constants cover the version byte, so raising it would have turned each into a copy.

**Fix.** States and calls have version 2, and backups too. Version 1 is read by the same code. A graph that is only hashed or compared keeps the byte 1.

**Test.** `StoredFormatTest`, and `FixturesTest` for the released data.

**Cost.** An object that an earlier release saved is written once more by the first call that encodes it. What 0.3.0 has already written cannot be renumbered.
