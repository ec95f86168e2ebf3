# An HTTP result had the fields that are marked `@JsonIgnore` (a lead of planner's)

A model's test found it.

- **How it showed.** A result's password went out, if the application had its own jar of Jackson's annotations.
- **Cause.** The application's `JsonIgnore` is another class than the console's, so the console's Jackson did not see it.
- **Fix.** `HidingMarks` finds the annotations that hide a field by their names, for results only.
- **Test.** `HttpValuesTest.aFieldThatIsMarkedJsonIgnoreIsNotSent`, which was marked as expected to fail, and `jacksonsOtherMarksHideFieldsToo`.
- **Cost.** A caller that read such a field no longer gets it.
- **Not chosen.** Honouring all of the annotations would rename fields that today's callers read. Refusing a hidden field in an argument would break the usual write-only password.
