# A feed could stall with no error (fixed)

Neither case moved a cursor past a change.

- **A state on disk that no copy could read.** `ShardReader` fetched it again until each page's time was up, so that shard's later changes never came. `weft export --follow` still ran after four minutes, with no word.
  A page waits half a second, and a reader over HTTP remembers nothing, so the node now counts the failed reads at each place (`FailedReads`). After 10 s and 100 of them the poll throws.
  A read that is only slow does not count. To print an `"error"` and go on would lose the state if a copy came back. Test: `ColdReadersTest`.
- **A reader whose process the cluster refused for good.** Each page failed as by a fault, and was asked for again. The poll now throws, with the cluster's reason. Test: `WholeShardTest`, with a pretended refusal.

Both throw `IllegalStateException`, since a `RefusedError` tells a reader to discard all that it has.

## Suspected: a sound state taken for unreadable

This comes from reading the code, and has no test. `FailedReads` keeps a place's count until ten minutes pass without a failure, also through reads that work.
A failure is any fetch after which the value is not at hand, as when another reader's large values have pushed it out of the cache. A hundred of those at one place would end a feed with `IllegalStateException`. Its cursor would stay valid.
