# Classes from an AOT cache ran unwoven

**Find:** `aot-cache-client` (`embed/09`), by a model's test.

**How it showed.** A client with a cache that was trained without the agent locked and wrote only its handle.

**Cause.** The JVM loads and links such a cache's classes before any agent starts, so no transformer sees them.

**Fix.** If the JVM has a cache or an archive, the agent looks for a loaded class of the application that weaving would change, and then ends the JVM with the reason. It cannot weave them afterwards, since a loaded class cannot gain members.

**Left.** Application classes that an earlier agent has loaded still run unwoven.

**Test.** `PlainClientsTest.aClientWhoseClassesComeFromAnAotCacheSavesItsWritesOrIsRefused`.
