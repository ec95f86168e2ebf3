# An HTTP argument set a constant field, and the method read the constant

A model's test found it.

- **How it showed.** `{"currency":"USD"}` for `final String currency = "EUR"` was accepted, and the method read `EUR`.
- **Cause.** The compiler puts such a constant in the code that reads it.
- **Fix.** `ConstantFields` reads the constants from the class file, and another value gets 400. The same value is accepted, so a result can be sent back.
- **Test.** `HttpValuesTest.aMethodReadsTheValueThatWasSentForAConstantField`, which was marked as expected to fail.
- **Cost.** One read of the class file for each class of argument.
