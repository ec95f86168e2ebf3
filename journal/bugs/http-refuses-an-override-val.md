# An HTTP result with Kotlin's `override val` was refused

Find `client4/04`, by a model's test. 0.5.0 sent it.

- **How it showed.** A data class that overrides its sealed class's property had "no form in JSON".
- **Cause.** Both classes have a field for it, and any class with two fields of one name was refused.
- **Fix.** The result is refused only if those fields differ, and the error names them.
- **Test.** `JsonWritingTest.aHiddenFieldWithTheSameValueLosesNothing`.
- **Cost.** A comparison for each such field. If the subclass's field is ignored, the superclass's is left out with it.
