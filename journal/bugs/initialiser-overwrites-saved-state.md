# A transient field's initialiser overwrote saved data at each load

Find `field/13`. A model's test found it.

**How it showed.** `transient Map index = reset()` cleared a saved list whenever the object was loaded.

**Cause.** Initialisers ran on the loaded state, and only a look for `putfield` in a shared class's methods kept some from running.

**Fix.** Before any initialiser or hook that is given its object, `SavedData` notes every saved field, down to the nodes of the JDK's collections, and afterwards puts back what differs. That needs no codec, and views that the code made stay valid. If an added field's initialiser changed saved data, the load is refused instead, since its value is kept and may not fit. A defensive copy that a transient field shows is left in place.

The seeded test showed that my first version guarded only an object's own parts from its `readResolve`, and not its holder.

**Test.** `LoadingTest.noLoadChangesSavedData`, `SavedStatesTest`, `ClassChangeTest.anAddedFieldMayNotChangeSavedData`.

**Cost.** Such a load or copy goes through the graph twice more, and briefly holds a second copy of its arrays.
