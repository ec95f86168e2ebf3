# A string was not the literal that it had been

Finds `field/22` and `leads/10`. A model's test found them.

**How it showed.** `compareAndSet("idle", ...)` failed on a fresh node, and `door.state() == Door.OPEN` in a client.

**Cause.** A string was matched only with the literals of classes that the process had already copied.

**Fix.** Every string of up to 64 characters is interned as it is read, behind a small cache.

**Test.** `FidelityTest.aShortStringIsTheLiteralOfAClassThatHasNotBeenCopied`, `Loads.aLiteralOfAClassThatIsOnlyCalled`.

**Cost.** A look-up in the JVM's string table for each short string that is not in the cache.
