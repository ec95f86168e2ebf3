# An old `Date` moved by days over HTTP (embed/12)

A model's test found it.

- **How it showed.** A method that returned its argument, `0001-01-01`, answered `0001-01-03`.
- **Cause.** It was read by the ISO calendar, and Jackson wrote it by the Julian one.
- **Fix.** A `Date` is written as its `Instant`, with milliseconds as before.
- **Test.** `JsonWritingTest.aDateIsWrittenByTheCalendarThatItIsReadBy`, seen failing.
- **Cost.** None.
