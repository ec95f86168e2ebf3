# A callback signalled before its change was stored (partly open)

**Find:** `design/13`, by a model's test. Its name is `callback-signals-before-its-store`.

**How it showed.** A callback took a lock that was built from calls, added 1 to a borrowed total, and unlocked. Another thread locked, read the old total, and added 10 once the callback had ended. The total was 10.

**Cause.** A loan's changes went back only at its end.

**Fix.** At level 2 a request names its lender. If the barrier has seen a store into a borrowed value, the borrower sends its changes so far before it calls out, releases a lock, starts a thread or signals in the JDK (`BorrowingCall`).
The lender's own frame is paused, so it stores them in a new one. A lender in no object, which may be a client, is reached by a new operation on its member (`MemberOps`).
The lender renews its shadow from what it has stored, and not from the originals, so that another thread's write still shows as one. An error is kept for the end of the call, where it came before.

**Two promises that cannot both hold.** The manual said that a callback which fails changes none of its originals. But a thread that has gone ahead on the signal may have built on the change, and its write is acknowledged. So changes that were stored stay, as in Java.

**Not chosen.**
- Refusing "changed, then signalled" breaks `b -> { b.x = 1; log.add(..); }`.
- Refusing the other thread's write, as `LateStores` does, needs to know where it read. It cannot see a read in one call and a write in the next.
- Holding that thread back until the callback ends hangs if the callback waits for it.

**Wrong guesses.** A monitor that the callback had taken seemed to count until its end. On one node that includes each `synchronized` method of the lender that it calls, so a fetch now forgets those that are released.
A store that left its copy as it was seemed to need no exchange. But the next fetch would then hide that the original had changed before that store, so it could not be made, and a later change failed. The seeded `takesTurnsWithItsLender` has such stores.

**A bug of this fix,** found by a model's test as `latch/05`. A synchronized wrapper has only final fields, so it passed for immutable and joined the loan. The callback's next `add` to its own list was then refused (`Exchanges.fillsASynchronizedListOfItsOwn`).

**Still open.** The [known issue](../../docs/known-issues/callback-signals-before-its-store.md) lists the cases. A concurrent collection that joined the loan could not be changed again, which would refuse programs that work today.
An atomic number or flag does join, since its one field can go back again. If the callback and another thread then both change it, the callback gets an error.
The bound on comparisons is there because a loop that fills a borrowed list and calls out would take quadratic time.

**Tests.** `CallbacksTest.aThreadThatGoesAheadOnACallbacksSignalOverwritesNothing`, and the programs of `Exchanges`. `norIfTheCallbackHasAttachedAnAtomic` shows the atomic, and `norIfItHasAttachedAConcurrentMap` is marked.

**Cost.** A signal after a change costs a comparison of the whole loan on both sides and a round trip. A lender without the monitor also saves, if a lent value is its part.

These are milliseconds for a loop of callbacks, with three nodes on four cores of a busy machine. Each range is of six warm loops, in two runs that took turns with 0.5.0.

| each callback | 0.5.0 | now |
| --- | --- | --- |
| changes one of 2,000 parts, and calls a third object | 74–168 | 64–170 |
| the same, for a lender without the monitor | 73–300 | 465–804 |
| calls a third object and adds to a captured sum, 2,000 times | 72–194 | 117–304 |
| calls a third object and adds to a captured list, 20,000 times | 726–869 | 1,654–2,008 |

With an allowance of 200 parts for each signal in place of 50, the last took 4,161–4,710.

## Narrowed again

- Collected parts and ordinary arguments now join the loan, so they no longer put the store off. Which copies are collected is decided at the end, since a drain gives its parts up only then.
- I/O, an interrupt and a store into a static are signals too (`andBeforeItsOutput`).
- A lender that has touched no changeable field and nothing outside cannot share its values, so it gets no exchange. A loop that collects 20,000 answers in a local list took 560 to 777 ms once warm, where 0.6.0 took 918 to 1,218.

**A wrong guess.** The known issue named the end of a `synchronized` method as a gap, and we added an exchange there. Its test passed without it, since such a method is woven as a block. The test stays, and the code is gone.

**Not chosen,** on paper:

| rule | why not |
| --- | --- |
| No bound on comparisons | The table above gives about a microsecond for each part. A loop that fills a list of 20,000 and calls out would take minutes |
| Refuse the changes if a signal went ahead of them | It refuses `list.parallelStream().forEach(b -> b.price = rates.quote(b))` in a callback, and any callback of an edited class during a roll |
| The same, only if another thread may have seen the original | A part's readers are known, but not those of a local value, once its call has printed a line |
| Let a concurrent collection join | Its next change would be refused, or would fill the original whole beside its other users |

The signal of a task cannot be covered as the others are. The lender serves an exchange on the callback's own thread, which may be waiting for that task.
