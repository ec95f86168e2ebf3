# A default method ran in a Spring Boot client

**Find:** `nested-jar-default-method` (`embed/04`), by a model's test.

**How it showed.** A `@Bean` method returned a shared object by its interface. The interface's default method ran in the client, and changed copies. Three bookings gave `[1, 1, 1]`, and none was saved.

**Cause.** The agent scanned only the JVM's class path. So the interface was woven as a plain one before its shared class was seen. That lateness was refused for a superclass, and passed over for an interface.

**Fix.** The agent scans each `URLClassLoader` before it weaves that loader's first class, through the loader's own URLs. Where no scan can help, a shared class is refused if an interface of it with instance code has been woven first.

**Tests.** `SpringBootJarTest.aDefaultMethodRunsOnTheOwnerThoughItsInterfaceLoadsFirst`, which no longer accepts a refusal, and `PlainClientsTest.aSharedClassIsRefusedIfItsSupertypeCannotBeWovenForIt`.

**Cost.** One scan for each such loader, which the agent's cache keeps for nested jars. It was not measured.
