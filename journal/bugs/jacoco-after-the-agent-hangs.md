# With JaCoCo's agent after Weft's, the first call never returned

Find `clients/11`. A model's test found it.

**How it showed.** The runtime's coverage probe called JaCoCo, whose woven `synchronized` block called the runtime.

**Cause.** Weft wove the classes of agents that load after it.

**Fix.** It leaves out the classes that are in a `-javaagent` jar and not yet on the class path.

**Test.** `EmbeddedTest.runsBesideJacocoInEitherOrder`.

The find proposed to skip every jar with a `Premain-Class`. Ordinary libraries and some applications have one, and would have gone unwoven without a word.

**Cost.** None is known. No speed was measured.
