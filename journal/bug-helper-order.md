# Shared keys were not sorted anew after an edit of a helper class

Find `helper-order`, by a model's test. 0.2.0 did not have the bug.

**How it showed.** A `TreeSet` of shared players, whose comparator called `Ranking.compare`, kept its old order after only `Ranking` was edited, and missed members.

**Cause.** To spare calls, the head of such a collection had a hash of only the comparator's and the key's classes.

**Fix.** It has the hash of the whole application, as other sorted collections do. Following the classes that the comparator names would miss those that it reaches by an interface.
More loads now compare shared keys, so [long chains of them](bug-ring-of-shared-keys-never-loads.md) had to load whatever their order calls.

**Test.** `ReloadingTest.sharedKeysAreSortedAnewAfterAnEditOfOnlyAHelperClass`.

**Cost.** After any upgrade, each load of such a collection calls its keys until it is saved again. So does reading one in a call to or from an embedded client.
