# A Spring Boot client knew neither renames nor constants

**Find:** `nested-jar-unscanned` (`embed/05` and `embed/06`), by a model's test.

**How it showed.** A class with `@RenamedFrom` could not be used. A constant whose class loaded before any shared class was not `==` to itself after a call.

**Cause.** The scan of the outer jar took `BOOT-INF/classes/Pier.class` for a class of that name, and the nested loader was never scanned.

**Fix.** A scan passes over a file whose path is not its class's name, and [the nested loader is scanned](nested-jar-default-method.md).

**Tests.** `SpringBootJarTest.aRenamedClassCanBeUsed` and `aConstantStaysItselfThoughItsClassLoadsFirst`.
