# A Pattern that was held twice came back as two

Find `field/09`. A model's test found it.

**How it showed.** A pattern in a list no longer found itself as a map's key.

**Cause.** It was written as a plain value, though it has no `equals`.

**Fix.** It has a codec with identity, under a new name. The old one still reads, and still writes the contents of constants, whose hashes are stored.

**Test.** `FidelityTest.aPatternThatIsHeldTwiceIsOne`.

**Cost.** None known.
