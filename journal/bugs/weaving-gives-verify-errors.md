# Weaving gave `VerifyError` where a class had no class file

Find `connect/08`, by a model's test.

**How it showed.** Generated classes, and code for an absent optional library, failed to verify with the agent.

**Cause.** The stack maps are computed again, and a class that could not be read was taken to extend `Object`, so two paths merged to `Object`.

**Fix.** If a merge asks about such a class, the class is woven again with a cast to the compiler's own type after each merge (`MergeSites`).

**Test.** `OtherLoadersTest`, the line `merged`.

**Cost.** Such a class is woven twice. An absent library gives `NoClassDefFoundError` where it is used, which the JVM's specification allows; HotSpot alone may give it earlier, at linking.

**Rejected.** Guessing each missing class's superclass from the old maps: the order of two guessed superclasses is not always known.
