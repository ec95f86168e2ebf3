# An HTTP result lacked a read-only property (`late/01`)

A model's test found it.

- **How it showed.** With `@JsonProperty` on a getter and `@JsonIgnore` on its setter, the result was `{}`. 0.5.0 sent the value.
- **Cause.** `HidingMarks` told Jackson of the ignored accessor but not of the marked one, so Jackson dropped the whole property.
- **Fix.** `@JsonIgnore` does not count if the property's field or public getter has `@JsonProperty` and is not itself ignored.
- **Test.** `HttpValuesTest.aPropertyIsSentIfOnlyAnotherAccessorIsIgnored`.
- **More of the kind** (`client4/03`, by a model's test): an ignored overload of a marked setter, `@JsonGetter`, and a list of names that means a getter's new name. All three now count. The last also hides a field that `@JsonIgnoreProperties` names so. `marksOnGettersAndOverloadedSettersCount` shows them.
- **Cost.** An ignored field whose marked getter masks it was sent whole, until [that was fixed](http-sends-masked-fields.md).
