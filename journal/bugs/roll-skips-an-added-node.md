# A roll left a node on the old code

Find `tools5/02`. A model's test found it.

**How it showed.** `cluster add` ran while a roll checked the classes. The roll reported success, but the new node ran the old jar, which the roll had deleted.

**Cause.** The roll listed the nodes before it installed the new application.

**Fix.** It also takes each node process that runs just after the installation. A start holds the folder's lock, so any later one has the new code.

**Test.** `RollTest.duringARollAnAddedNodeGetsTheNewCodeAndADrainedOneStaysDrained`.

**Cost.** None is known.
