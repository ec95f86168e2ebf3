# Small baggage was dropped, and an MDC entry went stale

Find `connect/04`. A model's test found it.

**How it showed.** Of 100 entries 64 arrived, and a Cyrillic value or a key with a colon did not. After a call replaced an MDC entry with a large value, the caller kept the old one.

**Cause.** Baggage went through the W3C's header, with that format's limits. A change that was too large was left out.

**Fix.** Each entry of the baggage is an entry of the context. A change that does not fit is sent as a removal.

**Test.** `TraceContextTest`, `ContextsTest.anEntryThatACallReplacesWithOneTooLargeIsTakenFromTheCaller`.

**Cost.** None is known. No speed was measured.
