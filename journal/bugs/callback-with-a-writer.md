# A callback with a writer was refused for its helper

**Find:** `late/02`, by a model's test. Its name is `callback-with-a-writer`. 0.5.0 did not have it.

**How it showed.** `dock.report(out -> out.println(namer.name(this)))` was refused, since the writer cannot be copied.

**Cause.** A helper that [might get a part](inherited-helper-changes-a-copy.md) had the callback sent to its object.

**Fix.** If only a helper gives that reason, the prologue first tries to copy the arguments. If they cannot be, the callback runs where it is called, as in 0.5.0. A helper that does change a part
is then [refused](part-through-a-function.md). The same goes for a copied lambda of an extension function (`client4/11`, and `KotlinCallbacks.writerInAnExtension`).

**Tests.** `CallbackHelpers.aWriterBesideAnAbstractMethod`, `aWriterBesideAHelperThatReads`, `aWriterBesideAnInnerObjectsHelper` and `KotlinCallbacks.helperReadsBesideAThread`. `aWriterBesideAHelperThatChanges` shows the refusal.

**Cost.** Each call of such a callback writes its arguments once more, which was not timed. Below level 2 nothing guards the parts, so it is still refused there.
