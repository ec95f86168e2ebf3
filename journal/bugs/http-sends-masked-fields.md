# An HTTP result had fields that the application's Jackson masks

Suspected from the code, and shown by a model's test. What is left is named `http-unmasks-a-class`.

- **How it showed.** A card number went out whole, though its field had `@JsonIgnore` and its marked getter gave only the last digits. So did a text with a masking serializer.
- **Cause.** A result is made of fields, and the console's Jackson knows neither the application's annotations nor its serializers.
- **Fix.** `Masks` writes a field by its marked getter. `OwnJackson` has the application's Jackson write a text that has a serializer of the application's.
- **Test.** `HttpValuesTest.aFieldThatItsGetterOrItsSerializerMasksIsSentMasked`, with Jackson 3.
- **Cost.** A caller that read the plain value now gets the masked one. A serializer that a default mapper cannot make, as one that Spring injects, fails the result.
- **Left.** `@JsonValue`, and serializers of classes, numbers and dates, mostly choose a form. To follow them would change the shape of results that today's callers read, and to refuse them would stop those calls.
  A filter or a view needs a mapper that the application has set up. With no active view, Jackson itself writes every field.
- **No bug.** An argument can set a hidden field. The manual says so, and a write-only password needs it.

**What the fix broke.** A model's test (find `again4/08`) saw `"error":true` for a text: the first marked getter of a like name was taken for the field's. A getter now stands for a field only if no other field is spelt
more like it, their marks give no two names, and an `is` getter's field is a boolean. The test is `HttpValuesTest.aFieldDoesNotGetTheValueOfAnotherPropertysGetter`.
