# A fix hung a future that overrides `get`

A model's test found it (`rolled/03`), before that fix was released.

**How it showed.** A subclass of `CompletableFuture` completed itself in `get`. Under a monitor that never returned.

**Cause.** The holder's substitute for `get` waited for the future before it called the override.

**Fix.** A class that overrides `get` gets no such wait, like one that overrides `join`.

**Test.** `Indirect.aFutureThatCompletesItselfInGet`.
