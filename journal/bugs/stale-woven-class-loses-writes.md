# The agent reused a stale woven class

A model's test found it: `connect/10`.

**How it showed.** A client's jar was started through a link, and its manifest named another jar. An edit there made a class shared, but its user stayed woven for a plain one, and wrote into the handle.

**Cause.** `ClassPath` resolved the manifest's paths against the link, and the JDK against the real jar. `Fingerprint` took each class that it could not place for one in a nested jar.

**Fix.** The real jar's place is tried too. A class that cannot be placed turns the cache off, unless its own URL lies inside a covered jar.

**Tests.** `WovenCacheTest.aManifestsPathsBeginAtTheRealJar` and `aClassFromAnUnknownPlaceTurnsTheCacheOff`.

**Cost.** One more look-up for each class file that is read through a loader of nested jars.
