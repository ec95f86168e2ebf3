# HTTP results of different classes had the same JSON (planner/07)

A model's test found it.

- **How it showed.** `Accepted(order)` and `Declined(order)` were one answer, and so were an open and a closed `Range`.
- **Cause.** An object was only its fields.
- **Fix.** `Lookalikes` adds `@class` where the declared type allows another class with the same fields. It finds those that a sealed type permits and those declared side by side. Others stay open as `http-result-lacks-its-class`.
- **Test.** `HttpValuesTest.resultsThatDifferOnlyInAClassAreToldApart`, which was marked as expected to fail, and `JsonWritingTest`.
- **Cost.** Such a result has one more field.
- **Not chosen.** Naming the class under every abstract type would change results that are clear today, such as those of AutoValue. An error would take away a result.
