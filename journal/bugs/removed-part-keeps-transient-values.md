# A removed part came back with an undone hold's transient values

`recheck/25`, the rest of `state/06`. A model's test found it.

**How it showed.** A holder took the only part with a transient field out of a list and set that field. Its release was refused, and the next holder read the value.

**Cause.** `Restorer` looked for transient fields before it put the state back, when the part was not in it. `FieldRestorer` then took the same part back, since its saved fields were unchanged.

**Fix.** It looks afterwards. That costs a restore which is then thrown away.

**Test.** `UndoingTest.aRemovedPartComesBackWithoutTheHoldsTransientValues`.

**A wrong test.** Its first form passed without the fix. It had a part with no saved field, and spoilt the result and not the state. Which of those mattered was not looked into.
