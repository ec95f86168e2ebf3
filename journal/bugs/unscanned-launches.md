# Three launches refused a shared class for a default method

**Find:** `mixed/03`, by a model's test. It came with [the refusal of late interfaces](nested-jar-default-method.md), so 0.5.0 did not have it.

**How it showed.** With `--patch-module`, from one source file, or under an empty class path entry, a shared class was refused if its interface had a default method and loaded first.

**Cause.** No scan covered those classes, so the interface was woven as a plain one.

**Fix.** Modules are also listed through their readers, which include patches. The other two cannot be listed: the launcher keeps its classes in memory, and the working folder may be the whole disk. There `ReachScan` follows the names in a class file before it is woven.
The refusal stays for what is still found too late, so no default method runs on a handle.

**Left.** `interface-before-an-unlisted-class`: a second source file, a loader that is no `URLClassLoader`, and a class under an empty entry that only reflection names. Nor is a patch scanned that replaces one of the module's own classes.

**Test.** `EarlyInterfacesTest`, whose default method writes.

**Cost.** Those launches read each class that they can reach. It was not measured.
