# Calls copy, and callbacks borrow

## The problem

`dock.each(booking -> booking.carrier = name)` shows no call from the dock to the carrier. But the lambda uses the carrier's field, so it runs there, on a copy of the booking.
0.4.0 guarded such copies with the write barrier, and guessed from the stack which changes were harmless. Each guess either lost a write or refused a reader
([the guards](bugs/callback-changes-a-copy.md), [getters](bugs/reading-callback-refused.md), [`this::method`](bugs/method-reference-changes-a-copy.md)).
Of 32 small callback programs, 4 were right, 21 failed loudly and 7 were silently wrong.

## The design

Both sides note each lent object's head and parts (`Shadow`), and know it by its number in the request. The borrower compares at the end, and sends back
the objects that differ. The lender fills its originals again, through the write barrier. Nothing has to report a change, so native and unwoven code count too.
Of the 32 programs, 24 are right and 7 fail loudly. The last changes a kept copy later.

## Rejected

| option | why not |
| --- | --- |
| Copy back on every call, as NRMI can | Every call would pay for two comparisons, and the docs promise copies, as Orleans and RMI do. |
| Keep guarding, with better guesses | To the barrier, a getter that fills a list is the same as `add`. |
| Merge two threads' changes to one value | Each has decided on a copy that lacks the other's change. Two `if (seen.add(k))` would both be true. |
| One lock around all refills | A refill calls keys, which may be shared objects on a dead node. `Refill` only records which objects are taken. |

## What the first draft got wrong

These were found by reading it. Each but the last has a program in the differential suite's `Callbacks`, or a case in `CallbacksTest`.

- It checked an original and filled it in two steps, and noted it only after sending it. Two threads could both pass, or one could send a list that the other had just emptied.
- It looked for callbacks only among the arguments themselves, and only if they had captured `this`. `dock.each(seen::add)` and `add.andThen(sign)` lost their writes.
  Now the graph's writer reports them, which also takes a look-up for each argument off the ordinary call.
- It asked what was a part of a re-entered object only after the call. The re-entry could have taken the stale original out by then.
- A key that was taken out of a set, changed and put back left the set looking unchanged, and the original could not find it.
- The list inside a synchronized wrapper did not count as concurrent.
- It filled originals while it read the reply, so an unreadable one left them half filled. Now copies are read first, which costs a second reading.

## What a second reading found

Each has a program in the differential suite's `Borrowing`, or a case in `CallbacksTest`.

| find | now |
| --- | --- |
| A whole refill overwrote 23 of another thread's 1,000 writes to another element. It also detached a map's entries, so the lender's `setValue` was lost. | `Patch` stores only what differs, fields and elements by compare-and-set. A collection whose size or keys change is still filled whole, as Java does not allow that beside other users either. |
| A kept listener changed only its keeper's copy, where 0.4.0 had refused it. | An error. A mark on the copy's handle to its maker caught only the listeners that had one; see [kept listeners](#kept-listeners). |
| A refill passed every refusal of the write barrier, which took it for the codec's own store. | Refused. |
| A change to a list left its holder's transient total stale. | Refused. The copy's cache was null before and after, so no comparison could show it. |
| A callback's lock was released before its change was stored. | Refused, if the lock is the value's own or its owner's monitor. Taking the locks again at the refill could deadlock a holder that waits for its stream. |
| Rehashing dropped a key that had become equal to another, and passed over subclasses. | All keys stay, or it is an error. |
| `Outer.this::sign` and `clerk::sign` did not borrow, and an exception brought back a copy of an argument. | Right. |
| A re-entry was not noticed for a transient field's value. | An error. |

## Cost

Microseconds for one callback, with both objects on one of three nodes. Each range is of three runs in turn, on three cores of a busy machine, and each run is the best of six loops.

| the callback | 0.4.0 | first draft | now |
| --- | --- | --- | --- |
| none: an ordinary call with a record | 3.4–5.9 | 4.1–6.6 | 4.4–5.3 |
| none: an ordinary call with a list of 20 | 8.3–13.1 | 8.7–12.9 | 8.7–11.0 |
| reads a record | 1.7–2.3 | 3.2–5.2 | 1.8–2.9 |
| reads one booking | 2.0–2.6 | 3.6–5.2 | 2.8–3.6 |
| changes it | refused | 4.1–5.4 | 4.4–7.9 |
| reads it, and re-enters a dock of 10,000 | 22–30 | 23–34 | 23–42 |
| reads a list of 10,000 | 6,400–10,900 | 9,100–12,700 | 6,300–7,900 |
| changes one of them | refused | 9,600–12,300 | 7,500–9,800 |
| changes all of them | refused | 12,700–18,300 | 15,900–21,900 |

Values that cannot change were not lent, and so kept the codec's short cut. That was [wrong for exceptions](bugs/thrown-argument-is-a-copy.md). A callback that has changed nothing sends an ordinary reply.

Listing the parts at each re-entry first took 1,620 µs for a dock of 10,000 bookings. `PartPaths` keeps one path to each part, and checks only the paths of what is lent.
Claims alone cannot answer, since a claim outlasts its part's removal, and `action.accept(queue.poll())` would be an error. But they can rule a value out.

A loop that lent a new mutable value each time, and re-entered that dock, still walked it each time: 990–1,010 µs a call, where 0.4.0 took 4.0–6.4.
Skipping unclaimed values gained nothing at first, because such a dock has no claims. It now gets them after four walks in a row, and a call takes 5.3–10.7 µs.
A callback that also changes the new value still costs a walk, since some attachments are unseen. 0.4.0 refused that.
Patches and their checks raised a change to one booking from 4.7 to 5.8 µs, and to 10,000 from 22 to 30 ms. These bookings had ten fields.

A shadow first kept a copy of each array. With 48 callers that each lent 1 MB, a node of 256 MB then ran out of heap (`MemoryTest`). A large array of primitives is now noted by its SHA-256. That alone did not mend the test:
a request that turns out to lend also had to be written again into the same buffer, not into a second one.

## Kept listeners

`dock.listen(() -> mine.number = 7)` changed only the dock's copy. Now each copy that a callback has captured gets a mark, and the write barrier refuses a change to it
while the callback's code is on the stack. A state lists the marked objects, so the marks outlast a load.

| option | why not |
| --- | --- |
| Compare the copies around each run. This was built first. | The copy is stale. `pending.remove(id)` or `mine.paid = false` can leave it as it was, and would have changed the original. Its prologues missed `log::add` and inherited methods, and each run read all the copies twice. |
| Compare at the keeper's save | It has the same blind spot, and a client never saves. |
| Guard only the maker's parts | Each loan would walk the maker's state. It also misses `dock.listen(seen::add)` for a list that the maker reads or attaches later. The price of guarding all is that a lambda may not count in an array of its own. |
| Freeze the copies for everybody | `dock.book(booking, () -> show(booking.id))` gives the dock a booking that it must be able to change. So does `dock.book(() -> booking)`. |

The barrier has the fault for which borrowing gave it up: it refuses a lazy getter, and a loop whose store is never reached. That is loud, and a comparison's fault is silent.
A kept listener that runs on its maker's node was at first only compared there. Its request now names the copies, so that the barrier guards them there too.

The stack shows a callback's class, not which object it is. Where a dropped callback may have left a copy behind, one walk of the keeper's state decides.
A listener that is never saved, and attaches a new value to its copies during its loan, could [at first](bugs/unsaved-listener-changes-what-it-attached.md) change that value unnoticed.

These are microseconds on one node, on three cores of a busy machine. Each range is of three runs in turn, and each run is the best of eight loops.

| | before | now |
| --- | --- | --- |
| A call with a lambda that changes one captured object | 13–31 | 14–30 |
| A call with a lambda that has captured 10,000 objects | 7,100–8,100 | 33,000–47,000 |
| A call with an inner listener that has a counter, from an object of 10,000 parts | 11–27 | 2,100–2,700 |
| A keeper's store into an object that its listener has captured | under 0.04 | 8–10 |

The second pays for a weak reference to each copy. The third walks the sender, since claims miss transient fields and would slow its saves. The fourth walks the stack. They were then tuned, and timed by another
program on cores that were busier still. Each figure is one run.

| µs | untuned | tuned | change |
| --- | --- | --- | --- |
| 10,000 captured objects | 32,500; 11,900; 28,800 | 11,600; 28,400; 13,800; 21,600 | The marks use the claims' open table. The noise hides any gain. |
| An inner listener from 10,000 parts | 1,590; 1,740; 3,250 | 360; 510; 570; 500 | A first search notes no paths, and no object that leads nowhere. |
| A keeper's store | 6.8; 10.9 | 14.7; 27.0 | None was kept. A first walk that shows only classes gave 13.6. Why the store became slower is not known; the barrier has one more frame now. |

A second reader found three lost writes, each now a program in `Listeners`. Of two listeners of one class over one copy, only the later had a mark, which ended
when that one was collected. A store into a transient field that is saved passed unless something was claimed. And a task of a static class was not the callback's code.

The stack does not show a listener that has handed its copy on, through a queue, as a result or to its keeper's method. Watching each such way would need a list of them.
So a copy is *exclusive* if only callbacks led to it when it was read, and then nobody may change it until the keeper's state has it too. That refuses a listener that gives away
a captured value which its maker has forgotten; it can hand on a new object. Marking costs two more walks of a graph that has such a callback, which was not timed.

## A callback's own lock

A callback released a shared monitor before its change was stored. The next holder read the old value, and overwrote the change: a count of 11 came out as 10.

| option | why not |
| --- | --- |
| Store the changes at each release | It needs a comparison and a trip to the lender each time. A callback that is refused or dies later would leave half of its changes. |
| Take the monitors again for the store | It hangs if the holder waits for the callback's thread. |
| Refuse a change that is made under a monitor | `dock.each(this::sign)` is right, and `sign` is usually `synchronized`. |

`LateStores` refuses the other thread's change instead, if its hold began before the store ended. Had that change come a little earlier, the callback would have failed.
One correct program is refused with it: a holder that joins the callback's thread inside its hold, and only then reads and changes the value. No hook sees where the read was.

## What stays

A callback's changes have since come to be [stored before its signals](bugs/callback-signals-before-its-store.md), and it [sees what its lender has changed](bugs/callback-reads-a-stale-copy.md). A kept listener's own data is not guarded. [The limits](../docs/limits.md#callbacks-and-copies) have the arguments.
