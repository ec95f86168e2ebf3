# An HTTP result showed what the application's Jackson hides

It was known as `http-unmasks-a-class`, and then turned up in more shapes: marks on a getter, a setter or a creator's parameter.

**Cause.** The console followed a list of marks, and ignored all others. So a missing entry showed a secret.

**Fix.** The list now says what is safe (`JacksonMarks`). A class with any other mark, or with one in another place, is written whole by the application's Jackson. If that is missing, throws, has no active view or would
call a shared object, the result is refused. A field's own serializer runs whatever the field's type.

**Not chosen.** Giving every marked class to that Jackson would delete `HidingMarks` and `Masks`. But one `@JsonProperty` would then rename or drop fields that callers read, and an application with only the annotations' jar would get errors.

**Tests.** `HttpSecretsTest` has 17 shapes, and `HttpValuesTest.soIsAValueThatItsClassMasks`.

**Left.** A class with no mark is still its fields, private ones too. Mix-ins are set up in a mapper, and so are unknown. Jackson 2 is run by no test; 2.17 was tried by hand with three shapes.
