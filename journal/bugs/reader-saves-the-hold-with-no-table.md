# A reader saved a failed holder's work if the saved objects were not known

**Find:** `core3/03`, by a model's test.

**How it showed.** A call without the monitor iterated a list into a `StringBuilder`, and saved the holder's unreleased writes. The holder had deleted the object and begun to fill it anew, so
its failure left `[half]` in the place of `[saved]`. It also happened with no deletion, once another reader had failed during the hold.

**Cause.** A changed object that is not in the state may be a part that the holder has dropped. The table of the last save tells which, and without one it was taken for a part. An undoing that kept a changed
field threw the table away, and a body that is made anew has none.

**Fix.** The undoing keeps the old table's objects for a kept field. A body that was made anew in the hold has no saved object, so it needs no table.

**Tests.** `UndoingTest.aReaderSavesNothingOfAnObjectThatItsHolderHasMadeAnew` and `FieldDiffTest.anUndoingThatKeepsAChangedFieldStillKnowsWhatWasSaved`. Both failed without the fix.

**Cost.** None.
