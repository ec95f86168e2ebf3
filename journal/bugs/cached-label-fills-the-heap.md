# A part's cached label kept every object in the heap

**Find:** `recheck6/06`, by a model's test of the fix of `core4/13`, which caused it. No release had it.

**How it showed.** A node of 256 MB ran out of memory after about 3,200 idle objects, each with a part whose getter keeps its result in a transient field.

**Cause.** Any use of a part's transient field kept its object in the heap for good.

**Fix.** A field that its class tests for null, or a cached hash code, does not count, unless it is a semaphore. The class expects to find it unset.

**Test.** `Saving.dropsABodyWhosePartOnlyKeepsWhatItCanWorkOutAgain`, seen failing.

**Replaced.** That fix was a guess, and wrong both ways. It and its test are gone; see `transient-cache-or-data.md`.
