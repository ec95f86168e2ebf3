# A feed may stall with no error

Both were seen by reading. Neither has been reproduced or fixed, and neither moves a cursor past a change.

- **A state on disk that no copy can read.** `ShardReader` fetches it again until each page's time is up. So that shard's later changes never come, and the reader gets neither an exception nor an `"error"`. The node logs the damage.
- **A reader whose process the cluster refuses for good,** as when it must rejoin after the level was raised past its own. Each page fails as by a fault, and is asked for again. So `weft export --follow` would print nothing more, and not end.
