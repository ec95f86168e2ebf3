# An AOT cache with only Spring Boot's launcher stopped the agent

**Find:** `client4/02`, by a model's test. 0.5.0 did not have this bug.

**How it showed.** The JVM ended with "Weft cannot adapt org.springframework.boot.loader…", though all of the application's classes would have been woven.

**Cause.** The [check of cached classes](aot-cache-client.md) took every class of the system loader for the application's.

**Fix.** It passes over the launcher's package, whose code gets none of the application's objects.

**Not chosen.** To pass over a system loader that has no shared class. A library there can still lock or change what a child loader's code gives it. So another framework's launcher is still refused.

**Test.** `PlainClientsTest.aCacheThatHasOnlySpringBootsLauncherIsUsed`.

**Cost.** None.
