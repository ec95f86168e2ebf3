# A day's idempotency keys ended the console

Find `connect3/12`, by a model's test.

**How it showed.** After 600,000 calls, an idle console with a heap of 128 MB ended with `OutOfMemoryError` a minute after its first call. No key would ever have expired.

**Cause.** The hourly sweep fetched all keys with one `Weft.keys`. It also gave up for an hour at its first error.

**Fix.** It goes through 64 pages of each shard, by the keys' hashes, and holds one at a time. A page that fails does not keep the later ones.
A page grows with its shard, but a shard must fit a node's memory.

**Test.** `ClaimTest.thePagesOfKeysAreSmallAndHaveEachClaimOnce`, and the find's script for the console itself.

**Cost.** 64 calls for each shard an hour. The request that lists a shard can name a share of it.

**Not changed.** The sweep visits one key at a time, so at hundreds of calls a second keys can outlast their 25 hours.
