# Changes to another object's field were made on the copy

Find `state/05`, found by a model's test.

**How it showed.** `depot.stock.entrySet().forEach(e -> e.setValue(0))` and five more returned normally, and changed nothing.

**Cause.** Whether a copy will do was judged by the names of the methods that are called on it.

**Fix.** The names only decide what is refused at once. Any copy whose class leaves a doubt is also frozen in the write barrier, so a change
is refused at its line, however it is reached. A call that takes a function or an array counts as handing out the elements.

**Test.** `UnseenChangesTest.aChangeToACopyOfAFieldIsRefused`.

**Cost.** Reading such a field from outside claims each object of the copy, and switches the barrier on in that process.
