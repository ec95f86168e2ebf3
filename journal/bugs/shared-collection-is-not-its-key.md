# Over HTTP a shared collection was not its key

Find `recheck/04`. A model's test found it.

**How it showed.** Such an object was written as its elements and could not be an argument. A blank string became a null `Integer`, and a method with two bridges could not be called.

**Cause.** Jackson has other hooks for collections and maps, and takes a blank string for an absent value.

**Fix.** All hooks look for shared classes, that coercion is off, and only a bridge that makes an inherited method public counts.

**Test.** `HttpApiTest.aSharedCollectionIsItsKeyAndAMethodWithTwoBridgesIsOne`, `AppJsonTest`.

**Seen once, and left.** An enum's name may have spaces round it. A result that extends `ArrayList` loses its own fields, as does a field that a subclass's hides.

**Cost.** None is known. No speed was measured.
