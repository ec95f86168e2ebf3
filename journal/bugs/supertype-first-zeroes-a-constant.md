# Initialising the supertype first gave a subclass's constant the value 0

Find `stops/03`, by a model's test.

**How it showed.** A month had 0 seconds on a node that first met the class as an argument.

**Cause.** The fix of `planner/10` always began with the supertype. If that makes an instance of the subclass, the subclass's initialiser sees it half done.

**Fix.** `InitialiserTrace` reads both initialisers. The supertype goes first only if it reads the subclass's statics, and has by then set all that the subclass reads.

**Test.** `MisreadingTest.aLoadBeginsWithASubclassThatNeedsItsWholeSupertype`.

**Cost.** Class files are read once for each pair. A dependence through a lambda, an overriding or inherited method, or a third package is not seen, and keeps the JVM's order, as in 0.5.0.
