# An older client bypassed an override

Find `connect/06`, by a model's test.

**How it showed.** The node ran `Priced.price` although its class had `Taxed.price`. The same held for an override with a bridge method.

**Cause.** The plain ID of a signature went to the first method that was met, in the order of `implements`, and never to a bridge.

**Fix.** Interfaces come before those that they extend, and bridges count.

**Test.** `TwoVersionsTest.anOlderClientReachesTheOwnersOverride`.

**Cost.** None.

**Open.** If the client's class does not declare `equals`, `hashCode` or `toString` and the owner's does, the handle answers by itself (`anOlderClientReachesTheOwnersToString`). A fix needs a call to the owner for each use of these on any handle, or an exchange of each class's overrides when a client joins. Neither was tried.
