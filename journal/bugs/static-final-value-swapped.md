# A constant was replaced by the receiver's own

Find `field/06`. A model's test found it.

**How it showed.** `static final Worker ME = new Worker(randomId)` arrived as the node's own `ME`.

**Cause.** An object with final plain fields and no `equals` was written as its field's name alone.

**Fix.** That holds only if it has no fields, or its code proves it to be made of literals (`ConstantOrigins`), so that editing a label still keeps it `==`. Any other is written in full, and is the constant only where that has the same contents. What 0.2.0 saved has only the name.

**Test.** `Loads.aConstantDiffersByProcess`.

**Cost.** After an edit of such a computed constant, saved state keeps the old value as a copy.
