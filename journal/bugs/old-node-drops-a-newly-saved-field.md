# In a roll, old nodes dropped a field that new ones had saved

Find `upkeep/02`, by a model's test.

**How it showed.** A field lost its `transient` while no state held its class, so the check passed. A new node crashed, and the old ones erased what it had saved.

**Cause.** A node could not tell that from an edit that makes a field transient to delete its data.

**Fix.** Nodes send each other the digests of their applications, from level 2 on. A load drops a value only if `NodeVersions` knows that every node runs this version, and otherwise carries it.
To look only at live nodes fails on the find itself, where the one new node is down. To refuse the load needs to know which version is newer, and a wrong guess would be an outage; a wrong guess to carry costs nothing.
The find proposed a comparison of classes in the check, which does nothing for a roll without one.

**Test.** `DroppedFieldsTest`.

**Cost.** Data that is meant to go stays until a later load if it is loaded during a roll, before an upgrade is finalized, or while an unknown node is down. Taking all nodes back to the old version is the edit that deletes the data, and still does.
