# Only the first line of `WEFT_OPTS` counted

**How it showed.** A heap limit on its second line was ignored without a word.

**Cause.** Bash's `read` stops at a line end.

**Fix.** `bin/launch` reads to the end, and also splits at carriage returns. No other variable is split that way. The loop over a JDK's `release` file now reads a last line that has no line end.

**Test.** `LaunchTest`.
