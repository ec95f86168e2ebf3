# A field that was renamed with its class came back empty

Find `operator/03`, by a model's test.

**How it showed.** `List<Leg> legs` became `List<Hop> hops`, with `@RenamedFrom` on `Hop`. Nothing was refused, and the list was empty.

**Cause.** A likely rename is found by a hash of the field's type, which had today's class names.

**Fix.** The saved hash is compared with each name that the type may have had. No format changes.

**Test.** `ClassChangeTest.aFieldThatIsRenamedWithItsClassIsTakenForARename`.

**Cost.** None. Without the annotation it is still one field removed and another, of another type, added.
