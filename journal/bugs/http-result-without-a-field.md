# An HTTP result lacked a hidden field, or the fields of an `AtomicReference` (design/19, connect/07)

A model's test found it.

- **How it showed.** A result whose class and superclass each had a field `id` came with one of them. A subclass of `AtomicReference` came as its value alone.
- **Cause.** Jackson collects fields by name, and writes a reference as what it refers to.
- **Fix.** Both get `resultError`. For a list that extends `AbstractList`, see [the later fix](http-result-lacks-fields.md).
- **Test.** `JsonWritingTest.anObjectThatHidesAFieldIsRefused` and `aReferenceWithFieldsOfItsOwnIsRefused`, seen failing.
- **Cost.** Such a method must return a record, or the field needs another name.
