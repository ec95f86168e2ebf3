# Exports left out the fields of subclasses of the JDK's classes (connect/06)

A model's test found it.

- **How it showed.** `Route extends ArrayList` came without its `kilometres`, a subclass of `AtomicLong` as `{}`, and an `AtomicStampedReference` as its hash.
- **Cause.** `StateJson` wrote an object either as the JDK's type or as its fields.
- **Fix.** One with both has its fields, and the JDK's part as `$value`. `ExtraFields` tells a home-made collection's own fields, as it does for HTTP.
- **Test.** `SavedStateViewsTest.anExportHasTheSavedFieldsOfSubclassesOfTheJdksClasses`, and `StateJsonTest`.
- **Cost.** Such a value was an array or a text, and is now an object.
