# Objects started afresh after a rename, with no refusal

Find `operator/06`, by a model's test.

**How it showed.** One release dropped a class and added `Ledger`, and the next renamed `Ledger` without the annotation. Or a class with objects of its own was given another's name.

**Cause.** A node did not list the classes that came while another was gone, and did not check a class whose stored name it knew.

**Fix.** Every class is listed, with a mark while it is gone or not yet checked. A class is also checked, at a construction or a load, if a name that is gone stands for it.

**Test.** `KnownClassesTest`.

**Cost.** The file `classes` has version 2. A node with an empty folder still knows of no earlier class.
