# An overloaded node that keeps working

**Problem.** In three runs of three at 400 nodes, one slow machine with a hot facility gathered 55,000 threads, and finished next to nothing even after the load had ended.

**To reproduce it,** one of four nodes shares a core with nine spinning processes, and so has a tenth. Plans lock a shipment elsewhere, and then pass that node, 70% of them through one object.
They come from ordinary threads, so no origin holds them back, just as no origin's window is full in a large cluster. The node can do 3,000 to 4,000 a second, and is offered 5,000.
Each figure is of one run, on a guest whose other cores were busy.

| | done a second, after 15 s of that | after the load ends | failed |
| --- | --- | --- | --- |
| 0.6.0 | 0; the node and the client were evicted | 0 for 6 s | 49,000 |
| cb01eca6 | 150 to 700 | 300 to 750, with 110,000 waiting | 0 |
| a lobby, first in first out | 37, and then only new calls got through | 0 to 1,500 | 42,000 |
| **with all below, before calls needed no thread** | **1,050 to 1,250** | **2,900 to 3,500**, with 87,000 waiting | 0 |

So it was no regression. The last run had its heap touched in advance. Without that it did 300 to 2,600, and then 1,100 to 3,000: this guest takes about 8 ms for each megabyte that is touched for the first time.
In the second row the plans shared 7,500 shipments, so most of the backlog stood at those.

## What grew with the backlog

| cause | now |
| --- | --- |
| New calls and begun ones shared one queue. A call that waited for a save went to its end, so each needed two or three trips, with a parked stack | At most 128 new calls are in the queue. The rest wait in a lobby |
| Each queued call was examined every second, and its voucher renewed, lapsed and renewed again | A call in the lobby is dormant, and comes to rest |
| A renewal woke its thread, even one that only stood in a monitor's queue | It wakes only a thread that has waited for it |
| Each tick looked up every lapsed thread | It looks at 512 for each tick |
| A loop whose ticks were 300 ms apart took itself for paused, and not for busy. Its origins then failed all its calls after 4 s | A loop that reads messages is not paused |
| Each head that had not told its tracker was looked at every 2 s | It tells once, or not at all from the lobby |
| A census counted every queued call | It leaves out the lobby, where none is idle |

## Wrong guesses

- **That a lobby alone would do.** Calls whose vouchers had lapsed were let in, and parked at once. The cores then seemed free, so the whole lobby turned into parked threads that lapsed again. A call is now let in only with a voucher.
- **That the order should be fair.** A call that waits long must be reported, covered and woken, and its memory goes cold. In the order of arrival every call pays that. Now only the excess does, since recent calls have seven turns in eight. The price is a longer tail.

## What is left

Calls that need no thread came later. They are so cheap that an excess call, which needs a segment, a report and a blanket, now costs over half as much as one that runs.

| on a tenth of a core, which can do about 4,000 a second | done a second |
| --- | --- |
| offered 5,500 to 6,000 | 10 to 1,600. In one run of five its loop had such gaps that its shards seem to have gone elsewhere, after 12 s |
| then 2,500, with 50,000 waiting | 400 to 3,300 in three runs, and **none caught up** in 36 to 45 s |

The second row's profile has no work that grows with the backlog: timers take under 3%. But half the calls' time goes to those with a segment, and a cycle of the collector lasts 25 s, since a crowded node ranks it low.
A line of under 128 calls now never goes to the backlog, so that a slow turn alone does not send them there. The runs were too noisy to show what that gains.

[A limit on each turn's intake](attempts/intake-limit.patch) left the excess in the links. It did 170 to 1,700 a second under 6,000, which is no better.

## Not built

- **Holding calls at their senders.** Each call of the excess still costs its node an arrival and a report. Only holding it elsewhere would end that. Origins hold back started threads once their windows are full, but not ordinary ones.
- **Counting a hot object's backlog as idle,** so that the origin's other threads start freely. A burst at one object would then be refused in mid-chain, where today its starter only waits.

Moving shards off a machine that is merely slow [came later](slow-machines.md).

## Slow is not frozen

At 960 nodes, four running nodes were evicted as frozen. Their hosts withheld half their CPU, so their main loops had long turns, and one renewal came 100 ms late. Each eviction failed 500 plans and cured nothing.
An eviction now also needs three renewals in a row that are 0.8 s apart, which only a freeze of the whole process gives.

Four more were evicted as they came back from a stop of all nodes, a second after the rest. The slow count of the common silence had left them only that second. They now have the whole 3 s.
