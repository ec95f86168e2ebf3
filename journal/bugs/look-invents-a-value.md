# Looks showed a value of an added field that the object never has (connect/12)

A model's test found it.

- **How it showed.** After an edit added a random code, `export`, `get` and a scan each showed another.
- **Cause.** Each copy ran the initialiser, and only a real load saves its value.
- **Fix.** `DrawnFields` notes the added fields whose code reaches chance, a clock or a counter, whose plain value differs in a second run, or which read such a field. JSON leaves them out. A scan also runs on a second copy with other values in them, and is refused if its result differs.
- **Test.** `SavedStateViewsTest.noLookShowsAValueThatAnAddedFieldNeverHas`.
- **Cost.** Two copies for each such object in a scan, and a second run of an added field's initialiser. A view that reads the clock itself is refused on such an object. A filter that answers alike for both values passes.
- **Not chosen.** Refusing every such object would stop all scans and exports of a class after an everyday edit. Comparing two loads misses `LocalDate.now()`.
