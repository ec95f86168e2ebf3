# Scans, and calls that store nothing

**Problem.** No command showed an object's state. Finding one depot's late orders among 300,000 took 2.4 to 18 s, with a call for each. Every read over HTTP stored a claim for a day, and ran at 3,200 a second.

**Where the states come from.** The primary's table has every acknowledged write, also of an object on loan, so a scan opens no object. A page is given out once the shard's own log has saved all that it may have read.

An intent is the hard case. Its old state is wrong if a fault has left it behind a transaction that was acknowledged: the mutant `scan-ignores-decisions` loses a transfer within ten seeds. Opening the object would settle
it, but that writes. So the scan asks for the decision. A missing decision may also have been cleared away since the read, so the key is then read again.

**No state on the nodes.** A backup's cut dies with a move, and a scan must not. The cursor is a share of the shard's hash range, with the keys that are left of the last share, and it travels with each page.
Sorting each share would give a shorter cursor, but every page would pay for the few that end early. A scan that is dropped needs no closing.

**How many pages at once.** On 4 cores and 3 nodes, one run each:

| pages | eighth scan of 300,000 | a write beside it, median and worst |
| --- | --- | --- |
| 16 | 1.1 s | 28 ms, 294 ms |
| two for each node (chosen) | 0.6 to 0.9 s, and 0.5 to 0.6 s for most later ones | 8.5 ms, 40 ms |

**The goal of 0.5 s is just missed, and the first scan takes 2.4 s** while the JIT works. A warm one takes about 3.3 µs of CPU for an object. The guess was that the copy or the filter would matter. In fact 57% is `String.intern`,
for two short strings of each object that are its own, and 15% reads the table. Loads intern short strings so that `phase == IDLE` holds, and a filter may rely on that too. Interning only what is in the application's
constant pools would be fast, but silently wrong for the JDK's literals and for strings that the application has interned itself. It was not built.

**JSON is written on the nodes,** so the commands need no jar. Jackson's rules for results refuse what cannot be read back, such as a cycle, and a view must show any state. The runtime also runs in users' JVMs, where
a JSON library would clash. So `StateJson` is our own.

**`POST /v1/run`** is a path of its own. If a call without a key were simply not stored, a forgotten header would silently end "at most once". It runs at 16,000 to 18,000 a second on 4 cores that the load shares, against a goal of 20,000.
Remembering the exposed methods, whose search was 3% of a cold console's samples, made no difference that one run can show. Each request still crosses three threads: the listener's, a handler's and a carrier.
Starting the logical thread from the listener would spare one, but `Weft.start` may wait.
