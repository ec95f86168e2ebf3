# Escaped state

**Problem.** A frame saves the fields that it marks. A part of the state that a static or another thread holds can
change with no mark, and the change is then lost at the next failover.

## First design: search for the escape

It walked the heap from each mutable static that a call had used, kept an image of each part that it found, and had
whoever might have changed one compare the images. A static too large for a call's budget made its users "suspects",
which everyone compared with their last saves until a background thread had walked it. It took 1,400 lines.

It failed in two ways.

- **It was slow where it mattered.** A call that read one edge of a static graph of 120,000 edges ran at 1,200 a second,
  against 10,000 without the graph. A route planner with that graph and a connection pool did 70 plans a second, against
  1,824 in one process, and its cold nodes finished none for 20 s.
- **It could not be complete.** A walk does not see other threads' locals, so hand-overs needed their own tracking.
  Signals were guessed from class names (`Logger`), and caches from field names (`cached…`). After an undoing, a pool
  task could change a part that it had from a static, and return normally.

## Options for the second

All were weighed on paper, but for the last.

| Option | Why not |
| --- | --- |
| Prove in the weaver that a call hands nothing out | It holds for `history.add(text)`, but not for `legs.add(new Leg(..))` or any call on a part. Real planners would be searched again |
| Copy what is taken from a static | A later change through the static would silently miss the state |
| Mark all that statics reach, with a barrier on stores into it | Every JDK method that keeps an argument or a callback's result must be known, and the whole graph is marked. It still needs a second means to see changes |
| Refuse all sharing | `this.tariff = Tariffs.lookup(name)` is ordinary, and harmless while nobody changes the tariff |
| Barrier on changes, and save for the stranger | The save would come in the middle of library code, under its locks, and could cut another thread's hold |
| **Barrier on changes, and refuse the stranger** | Chosen |

The first design had turned a barrier down, because "it costs all code, and cannot see into the JDK's collections". Both
were wrong guesses. It costs one load until some object reaches outside itself. And the JDK changes a part only when
woven code passes it that part or a view of it, and a view leads to its collection by final fields.

The safety argument is at the top of `objects.barrier.Parts`.

## Details that took a second try

- **One look is not enough.** A worker can pass the barrier on a new object, and store after the owner has claimed and
  saved it. So a look that finds nothing is repeated after the change, behind a fence. The flags that switch the
  barrier on for a process and for a class were plain reads in both looks, which the compiler may merge, so a store could race unseen with the
  first claim of its class. The second look now begins with a volatile read, and that first claim has every thread pass a fence. The read cost
  nothing that `WeavingBenchmark` shows. A switch point would have recompiled all woven code for each new class.
- **Claiming at saves alone was wrong.** A part that a holder had just attached had no claim, so a stranger changed it
  unseen, and the undoing lost that write. Now a value is claimed before it is stored. A map's new entries, which the JDK
  makes, are claimed when an outsider asks for them.
- **No monitors.** The table first had one. A thread that queued for it left its carrier, a save then kept it off, and the
  saver needed the same monitor. The seeded cases hung within 1,000 seeds.
- **Saving runs application code.** A key's `hashCode` may cache its result, on a thread that is in no frame of the owner.
- **`batch = pending; pending = new ArrayList<>(); queue.put(batch)`** is legal, but the worker may get the batch before
  the save that ends its claim. So a refusal is first checked against the live state.
- **`invokeAll` and `invokeAny` were never known as tasks.** Their writes had been saved only by luck, and the barrier
  refused them. Serializable method references, which had no bridge, hid their calls too.
- **Caches in shared values.** No test of a method's shape can tell `if (hash == 0) hash = …` from `if (id == 0) id = next()`,
  and a wrong guess loses a write. At first only transient fields counted, so printing a constant `MediaType` was refused. Now a
  getter's store also passes if the field has `@LazyInit`, or is the hash of a class with `equals`: both promise a result that can be
  made again. The annotation alone is not enough, since Guava's futures put it on fields that their constructors set.

- **A view that a getter keeps** is no change if its only fields are final and lead to its owner. The value shows that, where the
  method's shape cannot. Guava's `HashBiMap.inverse()` still counted: the view's constructor calls a woven superclass's, which we took to leak `this`.
- **The JDK also writes through what it keeps.** A `DatagramPacket` and a `Formatter` now count as views. Output buffers and the output
  arrays of ciphers and digests had passed for input. Images keep arrays too deep to follow, so any call on one counts as an unknown change.
- **A class named `…Logger`** could keep a counter in a shared class's static. Loggers are now known by their libraries' types.

## Cost

`WeavingBenchmark` with the barrier on, as woven time over plain, on a loaded machine:

| Step | Matrix product | Short-lived objects |
| --- | --- | --- |
| A look at each store, with the last target of a loop remembered | 44 | 4.1 |
| A target that cannot vary is looked at outside its loop; no look-up for an object without a hash | 1.9 | 3.2 |
| That test of the header inlined in the hook | 1.5 | 2.1 |
| The same without the fence, which was not kept | 1.4 | 1.8 |

On a node, Dijkstra had come to take 1.6 times as long as unwoven. Each step of its priority queue paid a thread-local look-up and two
volatile stores, for the snapshot's sake, and once a class was claimed each store paid a fence. Those stores are now ordered without a fence, and an
array or collection that only a local variable leads to gets no hooks (`PrivateLocals`). The two were measured together, best of 60 on a loaded machine:

| ms | unwoven | before the barrier | with it | now |
| --- | --- | --- | --- | --- |
| nothing claimed | 55 | 59 | 68 | 63 |
| its classes claimed | 55 | 58 | 87 | 58 |

What is left is the fence at stores into fields' arrays and collections, and about 0.4 µs for each new object that is attached to a claimed state.
Moving that fence to the claimer, as for a class's first claim, would stop every thread at nearly every save. It [has since moved](weaving.md#real-libraries-on-a-node), by a cheaper means.

A profile of attaching 640,000 parts puts two thirds of the time in the weak table itself: misses on its slots, sweeping it, and the collector's
handling of the references. Leaving out the arrays inside the JDK's collections would spare about a fifth of the claims, and was not built. In the matrix
product one look-up costs about 16 ns for each inner loop of 29 ns. Dijkstra also paid a task's signal check at each step of its private queue and
random generator. Without it the ratio on a node was 0.94 to 1.20 in four runs, against 1.16 in one before, so the load hid any gain.

`bin/bench-operations static-graph`, one run on a quiet 32-core machine, in calls a second:

| Each call changes its list, and | First 3 s, with building the graph | Warm |
| --- | --- | --- |
| uses no static | 18,398 | 21,418 |
| reads a road of the graph | 17,246 | 23,372 |
| keeps that road in its state | 16,594 | 22,918 |

Each save of a body with claims also walks its state once more.

## What the seeded cases found

`SeededTest` judges real objects by a model of the documented rule. The merging design broke it in 611 of 1,000 cases. In
the first version of this design and of the [new rule](unlocked-writes.md), besides the two faults above:

- A task whose writes an undoing had taken, and which was failed for it, still ended normally or completed its future. So
  its caller acknowledged a lost write, in 21 of 4,000 cases.
- A value that was claimed just before an undoing, and stored just after, could never be changed again.

The model was wrong too, three times. A `wait` ends a hold, so its tasks go free. A holder's changes that cancel out, or
change nothing, leave nothing to keep. And a failed call's own undoing may fail later calls, so a case makes none after it.

## Constants of libraries

Guava's, Vavr's and Eclipse's immutable collections hold arrays, cached views and even mutable maps, so no look at their
fields proves them immutable, and a list of their names never ends. A shared class's constant that looks like a value is
accepted and claimed for nobody, so any change to it is refused. One with concurrent or process-bound parts, such as a
mapper or a pool, is still refused at load: freezing it would also freeze the library's own singletons.

## Static initialisers

An error in one ruins its class until the process restarts, and any call may fail. Running the call on a thread of its
own and retrying it would lose re-entry, and could make it take effect twice. Making initialisers repeatable would put a test
before every use of a static. So such calls are always refused, and a thread that dies in an initialiser is woken only after it.
