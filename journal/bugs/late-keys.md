# The error of `Weft.keys` comes late

Find `record/06`, by a model's test. It is open, as `late-keys`.

**How it showed.** `Weft.keys` can fail after more than 5 s, if it waits for one shard and then finds another unserved.

**Cause,** as the tester read it. It asks the shards in turn, and the time limit begins anew for each.

**Fix.** None was tried, since lost writes and wrong answers came first.

**Test.** A case of `ErrorsInTurnTest` is expected to fail.
