# A thread's death ruined the class that it was loading

**Find:** `death-in-class-loading` (`embed/01`), by a model's test.

**How it showed.** A Spring Boot client was paused past its lease. Later requests failed with `ClassFormatError` until it restarted.

**Cause.** The weaver reads class files through the loader, and Spring's loader is woven. One of its polls threw the thread's failure. A transformer that fails must spoil the class, or the JVM would define it unwoven, and the JVM remembers that.

**Fix.** Weaving counts as a static initialiser (`ClassInits`), so the death is put off until the class is woven.

**Test.** `SpringBootJarTest.aThreadThatFailsWhileItLoadsAClassLeavesThatClassUsable`.
