# A callback that renames a key and uses its old name again is refused

**Find:** `borrow/10`, by a model's test.

**How it shows.** `RefusedError` says that "keys that were different in it are equal now".

**Cause.** The lender first reads a reply as copies. An unchanged key then still leads to its original's old name.

**Fix.** A reply that changes originals keeps all keys, as a load does. Its second reading adds them after the originals have their changes.

**Tests.** `UnseenStores.aKeysOldNameIsUsedAgain`.
