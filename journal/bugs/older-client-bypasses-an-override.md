# An older client bypassed an override

Find `connect/06`, by a model's test.

**How it showed.** The node ran `Priced.price` although its class had `Taxed.price`. The same held for an override with a bridge method.

**Cause.** The plain ID of a signature went to the first method that was met, in the order of `implements`, and never to a bridge.

**Fix.** Interfaces come before those that they extend, and bridges count.

**Test.** `TwoVersionsTest.anOlderClientReachesTheOwnersOverride`.

**Cost.** None.

**A limit.** If the client's class does not declare `equals`, `hashCode` or `toString` and the owner's does, the handle answers by itself (`anOlderClientPrintsAHandleWithoutTheOwnersToString`).
`check-app --beside` now refuses to roll in the first two (`anAddedEqualsOrHashCodeCannotBeRolledOut`).

**Tried.** The weaver gave each shared class a `toString` of its own, so that every handle asked the owner. The test then passed, but programs with one version broke: printing a handle made its object,
so that `Weft.exists` became true, and printing one in a static initialiser was refused. It would also block, and could fail, in any log line. It was not kept.

**What a fix needs.** The caller must know without a call which classes override these on the nodes. No node knows its shared classes before they are used, and an embedded client states no digest, so that
takes a scan of the application at each start, and a new field in the controllers' stored profile of a member. Even then `equals` and `hashCode` could not follow a roll under a running client:
its hash tables would lose the handles that are in them.
