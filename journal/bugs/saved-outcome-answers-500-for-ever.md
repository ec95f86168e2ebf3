# A call that succeeded answered 500 for ever

Finds `clients/05` and half of `review/04`. A model's test found it.

**How it showed.** A result with a number of 1,000 digits, or two keys that print alike, gave 500 to the start and to every retry.

**Cause.** The saved outcome was parsed again for each answer, and Jackson writes more than it reads.

**Fix.** The call's ID and thread are spliced into the saved text, which also opens outcomes that 0.2.0 saved. Equal keys give `resultError`, as does any exception while the result is written.

**Test.** `AppJsonTest.aResultBeyondWhatJacksonReadsIsGivenWhole`.

**Cost.** None is known. No speed was measured.
