# A cached hash was written as zero while its flag was kept

Find `field/11`. A model's test found it.

**How it showed.** A key's copy hashed to 0 for good.

**Cause.** The one field that `hashCode` assigns was taken for a cache that is zero until then.

**Fix.** It is one only if `hashCode` tests it for zero, and calls no setter. A zero that 0.2.0 saved cannot be mended.

**Test.** `FidelityTest.aHashThatIsGuardedByAFlagIsKept`.

**Cost.** None known.
