# A hook that deleted its own object was told of another thread

A model's test found it (`objects/14`). It was named `hook-cannot-delete`.

**How it showed.** Each call failed after 2 s, with a message that blamed another thread.

**Cause.** The deleter waited for the maker, which was itself.

**Fix.** It is refused at once, with the true reason and what to do instead.

**Test.** `DisturbedLoadsTest.aHookDeletesItsObjectOrIsToldWhyNot`.

**Cost.** None.

**What failed, and what is left.** A hook still cannot delete its object.
