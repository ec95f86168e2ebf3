# A callback's write through an inherited helper was lost

**Find:** `late/05`, by a model's test.

**How it showed.** `dock.with(t -> new Tagger().tag(this, t))` returned, and the tag was missing, if `Tagger` inherited `tag`.

**Cause.** `PartsOfSelf` sought the method only in the class that the call names. So the callback ran at the dock, and changed a copy of a getter's result.

**Fix.** It now looks in the superclasses too, and then in the interfaces.

**Tests.** `CallbackHelpers.partByAnInheritedMethod` and `partByAnInheritedDefault`. `aWriterBesideAnInheritedMethod` checks that a harmless helper causes no refusal.

**Cost.** Such a callback now runs on its object's node, so its arguments must be copyable. That also holds if the inherited method is abstract.

**Left.** `callback-with-a-writer` (`late/02`) is that refusal, where the helper changes nothing. The weaver cannot see an abstract method's code, and to take it as harmless would bring back a lost write.
A helper that keeps the object in a field, as `new Ctx(this).tag()` does, was not mended; it belongs to `part-through-a-function`.
