# A virtual thread kept its finished parent's data

**How it showed.** A long-lived virtual thread that a logical thread had made kept all that the parent's task referred to.

**Cause.** A child inherits its parent's scheduler, and ours was the object that holds the parent.

**Fix.** The JDK sees only a relay, which forgets the parent when that ends. It costs one small object for each thread.

**Test.** `CarrierLoopTest`.
