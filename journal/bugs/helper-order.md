# Shared keys were not sorted anew after an edit of a helper class

Find `helper-order`, by a model's test. 0.2.0 did not have the bug.

**How it showed.** A `TreeSet` of shared players, whose comparator called `Ranking.compare`, kept its old order after only `Ranking` was edited, and missed members.

**Cause.** To spare calls, the head of such a collection had a hash of only the comparator's and the key's classes.

**Fix.** It has the hash of the whole application, as other sorted collections do. Following the classes that the comparator names would miss those that it reaches by an interface.
More loads now compare shared keys, so [long chains of them](ring-of-shared-keys-never-loads.md) had to load whatever their order calls.

That first fix called the keys after any edit, and after an upgrade from 0.3.0. A load then waited for a key's holder, and made a deleted key anew (`recheck4/04`). The head now has both hashes. While the nearest classes are the same,
the order is only probed: each call is answered from the key's saved state, or not at all. The keys are really called only if a pair is found misplaced. Libraries' tables are probed so too, and views are not listed, since that ran a filter's predicate.

**Tests.** `ReloadingTest.sharedKeysAreSortedAnewAfterAnEditOfOnlyAHelperClass` and `anUnrelatedEditMakesNoLoadWaitForAKeyOrMakeOneOrRunAViewsPredicate`.

**`unasked-order`.** A probe cannot ask a key whose order changes its state, or reads what a load hook sets, so an edit of only a helper went unnoticed. Since [format 3](../record-and-compare.md) such keys are called, and the head has only the application's hash again.
`ReloadingTest.soAreThoseThatCannotAnswerFromTheirSavedState` and `soIsALongRingOfThem` test it.

**Tried for `unasked-order`, and undone.** Each ran on a real node, across a restart with the edit.

| The change | It mended | It broke |
| --- | --- | --- |
| A probe runs the load hook on its scratch copy, with calls on shared objects cut off | Keys that read what the hook sets: 5 of 5 were found, not 1 | The hook's other effects were repeated. One that counts in a static ran three times for one load |
| A probe's answer counts even if it has changed the copy | Keys that count their comparisons: 5 of 5 | A ring of 2,100 such keys had not loaded when its client was stopped, after 150 s. It loads today, in its old order |
| So does every answer that a copy gives for a key | The same, and the ring | Six objects that hold each other, and whose new order draws a ticket at its first use. A copy's ticket is not the real one's, and two of the sets found 1 of 5 keys. All find 5 today |

**Cost.** After any upgrade, each load of such a collection reads its keys' saved states until it is saved again. So does reading one in a call to or from an embedded client.
