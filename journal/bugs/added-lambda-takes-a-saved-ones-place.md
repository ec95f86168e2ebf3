# An added lambda took a saved one's place

Find `tools/03`, by a model's test.

**How it showed.** A saved `switch` with `case AIR` ran a new lambda's `case SEA`. An edited lambda became an equal one in another method.

**Cause.** The fingerprint left out a switch's keys and the jumps' targets. Other methods were searched before the lambda's own.

**Fix.** The origin also has a hash of the `Jumps`, with enum constants by name, and the number of bodies that had this code. A body in another method counts only if there are still as many.

**Test.** `MisreadingTest.anAddedLambdaDoesNotTakeASavedOnesPlace` and `anEditedLambdaDoesNotBecomeItsTwin`.

**Cost.** About 22 bytes in a lambda's layout. 0.2.0 refuses such a layout.

**Limit.** A lambda that 0.2.0 saved has no such hash. It goes by its number where the old fingerprint fits, as it must under unchanged classes, until it is saved again.
