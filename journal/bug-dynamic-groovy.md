# Dynamic Groovy cannot call a shared object

Open, as `dynamic-groovy`. A model's test noted it, beside the finds under `connect3`.

**How it shows.** With Groovy 5.0.2, the first call on a shared Groovy class throws `RefusedError: cannot copy the result of Tally.getMetaClass`.

**Cause.** A dynamic call first asks its target for its metaclass. That is sent to the owner as any call is, and a metaclass belongs to one process.

**Not tried.** The methods and the field that Groovy's compiler adds would have to stay with the caller's handle. The refusal is loud, and comes before the method runs.

**Test.** The differential suite's `GroovyCallers`, on a stand-in for the metaclass, which is expected to fail.
