# A library's table lost constant keys that hold a lambda

Find `tools3/05`, by a model's test.

**How it showed.** After a restart, with no edit, an `ImmutableMap` found one of its four keys, which were constant records with a lambda.

**Cause.** The key comes back as this process's constant, whose lambda has another identity hash than the one that was saved.

**Fix.** If a graph has a constant with parts, all its tables are [checked and mended](library-table-after-an-edit.md). A table that cannot be mended is refused at the release.

**Test.** `Libraries.aTableFindsConstantsThatHoldALambda` and `oneThatCannotBeMendedIsRefused`, in the differential suite.

**Cost.** A lookup for each key whenever such a graph is read, and a save after each load that mends one.
