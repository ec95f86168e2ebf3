# An inherited generic method got unchecked arguments over HTTP

Find `clients/01`. A model's test found it.

**How it showed.** `put(K, V)` of `Stock extends Table<Long, Integer>` saved an `Integer` key, and even a string.

**Cause.** The parameter types were read without the shared class's type arguments. Bridge methods were all dropped, so a method of a package-private superclass got 404.

**Fix.** `Invocation` resolves the types against the shared class, and follows a bridge to the method that it stands for.

**Test.** `HttpApiTest.anInheritedMethodTakesTheTypesThatTheSharedClassGives`.

**Cost.** None is known. No speed was measured.
