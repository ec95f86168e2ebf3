# A jar of Spring Boot 3.1 or earlier did not start with the agent

**Find:** `client4/01`, by a model's test. 0.5.0 did not have this bug.

**How it showed.** The application's first class "could not be woven", with `zip file closed`.

**Cause.** The [scan of each `URLClassLoader`](nested-jar-default-method.md) asked a nested jar for its versioned entries. That loader's jars have closed their JDK part, and the method needs it.

**Fix.** Such a jar is listed by its plain entries, so it is still scanned. Any other failure to list a loader's URL is passed over, as an unreadable one was.

**Test.** `PlainClientsTest.aJarWithSpringBootsOlderLoaderStartsAndIsScanned`, with the loader 3.1.12. The find also holds with 2.7.18.

**Cost.** None.
