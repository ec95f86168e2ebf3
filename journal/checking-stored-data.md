# An independent check of stored data and operations

**Problem.** Only their authors had looked at [the cheaper saves](cheap-saves.md), [zones](zones.md), [scans](scans.md) and [levels](levels.md).

## Method

The release archive of 5fe75134 ran as three to six `weft machine`s with TLS, by the manual alone. They shared 6 or 8 cores, so few of the times mean much.

A client kept, for each of 1,000 objects, the last version that was acknowledged or seen, and the last that was sent. Every answer had to lie between them. Each state's bytes followed from its version,
so a wrong patch would show. States had up to 20 KB, and crossed the limits of a patch in place and of a small entry. There were 48 pairs of keys that shared their shard and their table's hash.
One thread on the nodes wrote five objects in turn, and none could be ahead of the one before it. Scans, transactions, concurrent callbacks and `/v1/run` ran beside that, but not through the upgrade.

## Results

No write was lost, and no such answer was wrong. With every disk put back by some seconds, the same judge reported 660 violations at once. These kills drop nothing that is only in the page cache.

| promise | what was done | threads of five writes |
| --- | --- | --- |
| A cluster gets zones while it serves, and survives one | Six restarts. Each zone was killed, and one came back empty. Then all were, with another zone empty | 110,323 |
| Saved means in two zones | A zone was paused, all were killed, and a second zone was emptied. Then, seven times, a node froze, all were killed, and a zone came back on old disks. Logs were being compacted | 283,343 |
| A stalling node hands over | It was frozen for 1.3 s in 1.6. After 19 s it served no shard | in the row above |
| Going on without one zone loses nothing | All were killed, and `accept-data-loss` left one zone behind | 32,747 |
| A hot machine hands its other shards over | After 75 s it served one, and the others nine or ten | 58,752, and none failed |
| Keys are replaced with no stop; SIGTERM drains | Nine restarts with `--drain-on-stop`, each awaited by `/readyz`. The old keys and tokens were then refused | 90,962, and none failed |
| The migration survives kills | 0.4.0 was killed under load with 601,000 objects. The new release was killed whole four times before the migration's end, and single nodes twice. One node got 0.4.0's disk back. Every object was read, and exported once | 27,096 |

`weft check --root --zones 3 --nodes 6 --rate 300 --live 300` met 13 kills, pauses and splits of zones on 8 cores of its own. Nothing was violated, and the longest outage took 2.9 s.

## Found and mended

- In an ASCII locale, as under cron, `weft get 'Depot[Zürich]'` said that there was no such object. The JVM had replaced the letter. Every command now refuses such text, as it did for paths.
  `weft run` still passes on what `java` would.
- `/v1/run` ignored an `Idempotency-Key`, so a caller that relied on one had its write made twice. It is refused.
- `/v1/object` took a missing key for the empty one.

## The changed tests

- `TableTest` no longer expects a backup to refuse a small patch at once. That is weaker: such a copy acknowledges a change that does not fit. But the new case shows that it is never read or copied, and that a restart cuts it short.
- No unit test gave `Patch.inPlace` a trailer. `StoredValueTest` does.
- `RecoveryTest`'s busy log was allowed four times the live data and ten files, and took under six files. It is allowed seven, and is now read back after a restart.

## After the changes to flushes, stamps and balancing

A new rule of the planner would also have been used to replay the controllers' logs of 0.4.0, and so have given another map. Reading found that before it landed.
`ReleasedRulesTest` now compares 60,000 random commits with a digest from 0.4.0's own code, and fails with that mistake.

The second row above was repeated with six rounds, and the last with 201,000 objects. Neither lost anything.

`weft check --root --nodes 8 --rate 2000 --live 3000 --seconds 200 --seed 986347541` ran once on each version, on 8 cores of its own. Its `--faults` were
`power-cut,old-disk,lag-then-old-disk,lost-tail,torn-log,corrupt-disk,machine`. **All runs failed.** Most of the late errors were [timed from too early](time-limits.md#one-deadline-from-the-fault).

| code | faults | lost or wrong | late errors, P6 | late errors, QUEUED | late interrupts, P3 | PROGRESS |
| --- | --- | --- | --- | --- | --- | --- |
| 5fe75134 | 31 | nothing | 4,111, at up to 6.2 s | 13,751, at up to 7.4 s | 10, at up to 0.4 s | 155 |
| with those changes | 25 | nothing | 3,813, at up to 6.1 s | 12,334, at up to 6.1 s | 22, at up to 1.3 s | 21 |
| caa72df1, with the fixes for [a cut of all power](time-limits.md#after-a-cut-of-all-power) | 34 | nothing | 5,202, at up to 6.6 s | 21,619, at up to 7.2 s | 7, at up to 0.35 s | 0 |
