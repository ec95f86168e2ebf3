# An HTTP result with Kotlin's `override val` was refused

Find `client4/04`, by a model's test. 0.5.0 sent it.

- **How it showed.** A data class that overrides its sealed class's property had "no form in JSON".
- **Cause.** Both classes have a field for it, and any class with two fields of one name was refused.
- **Fix.** The result is refused only if those fields differ, and the error names them. A private field whose getter the subclass overrides does not count: the superclass's default, or the first value of a `var`, stays in it unused.
- **Test.** `JsonWritingTest.aHiddenFieldWithTheSameValueLosesNothing` and `anOverriddenPropertyHasOnlyItsSubclasssValue`.
- **Cost.** A comparison for each such field. If the subclass's field is ignored, the superclass's is left out with it.
