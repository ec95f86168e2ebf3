# An answer with an infinite `DoubleAccumulator` was not JSON (connect/15)

A model's test found it.

- **How it showed.** The answer had a bare `-Infinity`, which a strict parser refuses.
- **Cause.** Jackson writes the text of a `Number` whose class it does not know.
- **Fix.** `DoubleAccumulator` and `DoubleAdder` are written as their `double`.
- **Test.** `JsonWritingTest.anAccumulatorIsWrittenAsItsDouble`, seen failing.
- **Cost.** None.
