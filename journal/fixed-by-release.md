# What each release fixed

The [changelog](../CHANGELOG.md) has the upgrade steps and the visible changes. Most of these bugs have a note in [`bugs/`](bugs).

## 0.4.0

**Lost data and two holders, fixed**

- A process that reaches no node gives a call's error only once the news is on its way to every node, so the failed call does not overwrite what follows.
- A call that fails behind a cut link does not overwrite the write of another process that has heard of the error. A `Lock` that is used by reflection or by a method handle is held as any other.
- If a monitor's node is lost, the handlers of its failed holder and waiters run one at a time. A process that is evicted and joins again keeps the locks of its stuck threads from then on.
- Two nodes that come back on empty disks no longer undo acknowledged writes of other shards.
- A cluster of one node refuses a disk that lacks any acknowledged write.
- A library's set or map, such as Guava's `ImmutableMap`, finds its keys after an edit of their `hashCode`, `compareTo`, fields or enum order. One that cannot be laid out anew, such as HPPC's, is refused. A sorted collection of shared objects is sorted anew after any edit.
- A node that starts on an empty folder learns from the others which shared classes are gone, so it does not make a renamed class's objects afresh.
- A call from another version of a class reaches the lambda or the private member that it meant, or is refused. Kotlin's and Scala's lambdas and anonymous classes are found by their code, as Java's are, and a case of a Scala enum by its name.
- A `StampedLock` anywhere in the state excludes while its object is idle. A change after deleting one's own object is refused also if it leaves the old value.
- A lambda or an inner object that another object runs is refused a change to a copy of its argument, or of its own object's state. Such changes were lost, in Java, Kotlin and Scala.
- A thread that may be in a loop over a collection fails when that is undone. It used to repeat or skip elements, or lose a `Map.Entry.setValue`.
- A task's write also stays if the task tells of it by another task, a listener, an interrupt, a `StringBuffer`, `Weft.delete` or a static method of the JDK.
- A refused release no longer undoes what its thread wrote before it took the monitor. A reader no longer saves the work of a holder that has deleted the object and made it anew.
- A change to a part from outside its object is also refused if it goes through a `MethodHandleProxies` proxy, or sets a final field by reflection.
- A failed call's write under a private lock stays once the lock's next holder has seen it. A lock that calls `super.lock()` or `super.unlock()` is held as any other.
- A failed call no longer overwrites another client's later write on a node that is briefly cut off from the caller and the other nodes, if that client still reaches them.
- A failed call's permit does not come back twice if the call had made the thread or `FutureTask` that releases it before the `acquire`.

**Wrong answers, fixed**

- While the heap has room, an idle object keeps a part's transient field that is in use, also by reflection or from its constructor's argument, and its own that was set to null, zero or false. A failed thread reaches the `try` that follows a queue's `take` or `put`. Locking a lazy proxy is refused from the start.
- An ordinary thread that has given out `Weft.currentThread()`, and fails between two calls, gets the error at its next call. It used to go on unaware, and could not be cancelled.
- A second restore of an old backup gives higher fencing tokens than the first. A write that was undone does not return after `accept-data-loss`.
- Over HTTP, an argument is made by its no-argument constructor also under `javac -parameters`, and no result silently lacks its data.
- An added or transient field of a Scala trait gets its initialiser's value, and an added Kotlin property its default argument. Adding a lazy val in Scala 2 leaves the others their values.
- A broken `CyclicBarrier` stays broken.
- A case of a Scala `enum`, whatever it holds, and a value of a top-level `Enumeration` of Scala 2.13 or 3 are saved by name. A `ValueSet` is refused once its ids have shifted.
- A lambda or an anonymous class that an earlier release saved, and that was alone in its method, is refused if a new one could be taken for it.
- An edit of a `catch`, or of an anonymous class inside a lambda, counts as other code. Scala's empty `Vector` stays itself. Guava's multisets are not misread after an enum has changed.
- A permit that a holder gives back for another call does not come back twice, and one from an earlier call is not taken for a borrower's. A load does not make a deleted key anew.
- A save beside a holder no longer splits an immutable object that two fields hold. An undoing takes back a field that was given an object which looks like the old one.
- A transient field that a load could not rebuild, since `readObject` or its initialiser threw, throws when it is read. A library's table finds constants that hold a lambda, or is refused at the release. A constant that holds an empty array stays itself.
- Calls that only read no longer save a holder's work when over 256 threads are in the object.
- A failed caller's permits do not come back twice if its tasks have them.
- A subclass of `Semaphore` that calls `super.acquire()`, or whose override calls another of its methods, is saved with the right count.
- A thread that fails because its release was refused is told which field it was.
- Two drains at once no longer put every copy on one machine.
- A restore that is run again gives higher fencing tokens and thread IDs than its first try. `/readyz` answers 503 during a restore.
- `weft cluster roll` also restarts a node that is added meanwhile, and leaves alone one that is drained meanwhile. A roll by hand stops if the machine has not come back.
- A Scala enum's `lazy val`, and an `Enumeration`'s `toString` and `withName`, work when several objects hold its values. A transient field's initialiser may call a private method in Scala.
- A Kotlin `object` that inherits an unchanged collection stays itself in a copy or after a load. An added Kotlin property gets a default such as `listOf(a, b)`.

**Crashes, hangs and lateness, fixed**

- A failed call that waits in `CompletableFuture.join`, `acquireUninterruptibly`, a `StampedLock` or a `Phaser` no longer keeps its object out of service after an undoing.
- A Scala `lazy val` is worked out again if its first caller fails. A Kotlin lambda that is a task or a callback can change its object's collections.
- A failed thread in `Condition.awaitUninterruptibly` no longer keeps its object out of service.
- A drain fails no thread before its deadline, and moves a busy object whose callers hold locks on other nodes. `weft status` names absent nodes and failed disks also when the cluster is ready.
- A constructor or load hook no longer hangs in a cycle through a `synchronized` block on a plain object, or through an executor's future. `Weft.delete` lets a call in the object have the monitor and end.
- A long chain of shared objects that are each other's keys loads, whatever their `hashCode` or their order locks or calls.
- A second crash just after a start is not reported as damage to the log.
- A controller that dies while it catches up gets its vote back, also while the controllers are never idle.
- Closed sessions no longer pile up in the heap.
- Connections that never finish their handshake can no longer use up a controller's memory and descriptors at its log port.
- A waiter wakes when a lost write is undone, though nobody calls its object. Mockito can mock a shared class.
- Shared objects that are each other's keys no longer hang when both save beside a holder or are undone. A release no longer waits for a `removeIf` of a concurrent collection.
- A day's idempotency keys no longer end the console, and many callers of one large result no longer end its node.
- A loop of slow saves or calls, of up to 1.3 s each, no longer fails with no fault.
- Many virtual threads that make their first calls at once cannot hang in a static initialiser.
- A save no longer hangs its object if a call there waits for a static initialiser, or holds the monitor of a key whose `hashCode` needs it. A concurrent container's `replaceAll` no longer has another thread's release refused.
- Leaving a private lock no longer waits for a `removeIf` that needs it. Printing a shared object no longer hangs a process that loses its lease.
- A skipped `finally` gives back a `StampedLock` that it unlocks directly. A waiter on a private lock that fails passes its notification on.
- An undoing no longer hangs on a private lock that a key's `hashCode` needs. After a second the object is loaded afresh, and its other calls fail.
- A save no longer hangs while a static initialiser waits for a lock of another call.
- The first use of a class while a save is on its way no longer hangs an object, and every thread on its node that needs the class.
- A dead waiter on a subclass of a lock, `Semaphore`, `Phaser` or `CompletableFuture` that overrides no wait no longer keeps its object out of service.
- `weft restore` no longer runs out of memory on large objects, or takes the timers of deleted objects for objects.
- A killed `weft cluster` command leaves no process that `down` does not stop.

## 0.3.0

**Lost data and two holders, fixed**

- A failed call cannot overwrite a write that follows from its error. A thread whose process has lost its lease cannot succeed, and a dead holder does not go on after a reconnect.
- A failed thread of your own runs its `catch` and `finally` blocks, and a failed waiter runs them under its monitor. Private locks and semaphores exclude through undoings.
- A change is saved whatever Java made it: a `TreeSet`'s view, a collector, or a method handle as Jackson 3 uses. No save catches a heap or a sort midway.
- Classes from an application's own class loaders are woven, so their `synchronized` blocks and field writes reach the shared object.
- A saved object always loads, whatever has become of its keys. Those that 0.2.0 saved and could not load open. No initialiser changes saved data.
- What an `@OnLoad` hook writes is saved. A delete under the monitor is saved or undone with that hold, and the next use reaches the new object.
- An undoing takes transient fields back, keeps a waiter's write to a part that has moved, and wakes the waiters.
- Carried fields outlast a garbage collection, and renames that lost data are refused.
- A save is on two machines wherever the copies are, and a drain keeps a second machine. Data folders and the controllers' snapshots are synced.
- `accept-data-loss` goes on from the newest copy on any node, covers every shard that cannot save, and undoes nothing in other shards.
- A cluster that is being restored serves nothing. A stopped restore can be run again, and two cannot mix. A backup replaces no file, and a copied folder takes no client of its original.

**Wrong answers, fixed**

- Sorted collections and heaps keep their order. URIs, patterns, loggers, constants, libraries' singletons, hashes and literals come back as they were.
- No interrupt, handler or transient field shows the outside a release that a crash can still lose.
- A call that only reads does not save a failed holder's work. A timer that waits is not fired again when its shard moves.
- A restored cluster does not repeat thread IDs or fencing tokens. `check-app` cannot change the cluster.
- Over HTTP, inherited generic methods get the right types, a retry gets its call's state, and a result that JSON cannot hold gives `resultError`. Baggage arrives whole.

**Crashes, hangs and lateness, fixed**

- A full or failed disk does not stop its shards, and `status` names it. Nodes without memory for a third copy go on with two.
- A drain moves an object that is in constant use. A killed roll can be run again, and a second is refused.
- Deletes, constructors and hooks do not deadlock with holders, and their waits show in `weft locks`.
- No caller can hang the console or end it with long headers or large results.
- Results of ended threads, idle objects and cancelled timers do not fill the heap. Waiting timers stop no others.
- A thread that has seen a lost write gets its error also while it waits. Cancelling tens of thousands of threads at once fails none.
- A thread's failure closes no `FileChannel`. `Session.close` ends its threads. The agent works beside JaCoCo in either order.

## 0.2.0

**Lost data and wrong answers, fixed**

- Beside a holder that failed, a write without the monitor could be lost, or be saved with half of that holder's work.
- Changes by way of a static, a queue, a thread-local, a task or a library's thread could go unsaved. So could an array that the JDK filled.
- A `synchronized` method whose result was refused kept its writes.
- A renamed shared class started afresh. An added or transient field could miss its initial value.
- Hash tables of Guava, Vavr and Eclipse Collections could miss keys after a copy. Singletons with `readResolve` were doubled.
- Freeing a dead thread's read lock could give a living reader `IllegalMonitorStateException`.
- A semaphore's permit was gone for good if its node failed while a call had borrowed it.
- An interrupt closed the socket that its thread was using, which broke JDBC pools.
- `getState()` and `isInterrupted()` did not describe a thread that was in a call. `Thread.interrupt()` now returns once it is raised.
- A weak reference to a live object could be cleared, which showed as a `WrongMethodTypeException`.
- A stored value that looked like the log's frames could stop every copy from restarting.
- Where `/proc` hides processes, a live member could be evicted without waiting for its lease.
- Any user of a machine could read the saved state, or pass a handshake on from a dead member's loopback port.

**Hangs and needless errors, fixed**

- A save could hang on the lock of a `Vector`, `StringBuffer`, `Properties` or fair `ArrayBlockingQueue`.
- A failure inside a constructor could hang its object, and one in a static initialiser left its class unusable.
- A `park` after a shared call, a shutdown hook, and a call that raced with `Session.close` could hang.
- Nodes and clients avoid a bug in JDK 25's optimising compiler that could crash them.
- One allocation larger than the heap ended its node. Its call now gets `OutOfMemoryError`.
- More constants and values are accepted: libraries' immutable collections, constants that cache their text or hash, `File` and `InetAddress`.
- `--app` ignored a folder's jars. One controller's name that did not resolve kept every process from starting.
- The console dropped idle connections beyond 200, and cut some waits at 30 s.

## 0.1.0, second release

**Lost data, wrong answers and hangs, fixed**

- A write made without the monitor, above all through a local variable, could be undone with another thread's, be saved twice,
  or save the holder's unreleased writes. An element added to a concurrent queue was lost if a holder took it at once and failed.
  So was what a failed holder had taken from a deque or an atomic that another call then added to.
- Changes to an object's state by way of a static, a queue, a thread-local, a task class or a library's thread could go
  unsaved. They are saved before anyone can learn of them; see [escaped state](../docs/state.md#escaped-state).
- An undoing could split a part that two fields shared, or leave what it had undone in a transient cache.
- Two objects on one node that called each other could hang for good, with their monitors, when both were saved at once.
- A thread that had re-entered a monitor from a `synchronized` block elsewhere could lose its locks before all of it had stopped.
- `interrupt()` could return for a thread of an evicted process, which then succeeded without the interrupt.
- `Future.cancel(true)` on a task in a shared call could interrupt the executor's next task.
- After a restore, a thread's ID from the backup could be given out again.
- A cluster of one node could serve from an old disk.
- Keys chosen to collide could make one monitor pass for another.
- `VarHandle.compareAndSet`, weak references, `WeakHashMap` and subclasses of `IdentityHashMap` went by one handle's identity,
  and not by the shared object's.
- Two anonymous or local classes that looked alike could be taken for each other after an edit renumbered them.
- `Optional.empty()`, `List.of()`, `BigDecimal.ZERO` and an application's immutable constants, such as a poison pill, were
  not `==` to themselves after a copy or a load.
- Spring's proxies for a shared bean failed with `ClassFormatError`, or had the wrong type.
- A refused class gave `NoClassDefFoundError` to later calls of its statics and to `new`.
- Saving an object of tens of megabytes could stall its node for seconds, and have it evicted.
- An object stopped serving if the holder of its `ReentrantLock` died while others awaited a `Condition`.
