# After an upgrade added a field, reads ended the nodes

Find `tools4/01`, by a model's test.

- **How it showed.** A roll added a field with a default of 64 KB. Reading 4,000 objects took three nodes past 120% of their budget, and they ended with `OutOfMemoryError`.
- **Cause.** A load saves the defaults that it adds, and `Growth` never refused that, since the object cannot be read without it.
- **Fix.** Loads have a mark of their own: 93% and 2 MB. Past it, a load that would grow its state is refused, and nothing is saved. A node past the mark reports a room of -1, from level 2 on, so its primaries refuse for it. A delete needs no load.
- **Test.** `AddedFieldsInFullMemoryTest`, and `RoomTest.aFullBackupStopsLoadsLaterThanWrites`. The find is now refused at 94%, and no node ends.
- **Cost.** Past that mark, an object that has yet to get its added fields cannot be read until there is room.
- **Not chosen.** Leaving the default unsaved would keep reads going. But no test tells for certain that a default is the same in each run, and a read would then show a value that the object loses.
