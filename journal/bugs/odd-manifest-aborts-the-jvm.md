# A manifest's odd `Class-Path` aborted the JVM

**Find:** `client4/06`, by a model's test. 0.5.0 had it on the class path, but not on the module path.

**How it showed.** A library had `Class-Path: lib\x.jar`. Plain Java passes over that, and with the agent the JVM ended in a fatal error.

**Cause.** `ClassPath` read each entry as a URI. The JDK reads it as a URL, which allows more.

**Fix.** The characters that only a URL allows are escaped, so a jar such as `lib[1].jar` is found. An entry that still names no file is passed over, as a missing one is. Nodes read their application's jars in the same way.

**Test.** `AppCodeTest.readsAManifestsPathsAsTheJdkDoes`.

**Cost.** None.
