# What each release added and fixed

The [changelog](../CHANGELOG.md) has the upgrade steps. Most of these bugs have a note in [`bugs/`](bugs).

## 0.7.0

The changelog has the new features and the fixes. These are the changes to existing ones.

**Few cores**

- On a machine with more nodes than cores, each busy member [keeps its loop on one core](../docs/internals/scheduling.md#the-jvm), which shortens calls. Such a JVM counts its processors once, at its start.
- Nodes send their routine reports together, and a thread on a busy node seldom stops on its way for a save. So a plan takes less CPU, and the slowest end sooner.
- A method of a plain class [needs no thread](../docs/internals/brief-visits.md) to hold its monitor across a call, to be called back or to wait.
- Such calls [use their working objects again](../docs/internals/brief-visits.md#what-is-used-again), so a node under the planner's load makes a quarter less garbage.

**Busy locks**

- A thread that holds a busy monitor across calls is sent and received ahead of other threads' batches. So such a monitor passes on sooner, above all on busy nodes.

**Transactions**

- A transaction that uses a busy object [last](../docs/transactions.md#cost) commits on that object's node, and shares its saves with the others. Any other keeps its monitors through one save, not two.

**Code that computes**

- Calls that compute for long beside others that do now rank below a node's short calls, its log and its sockets. A platform thread that such a call starts keeps that rank. Where cores are short, fewer of them run at a time.

**Plain classes**

- `weft check-app --plain [--json]` proves which shared classes are [plain](../docs/plain-classes.md), and names the lines that stand in the way of the others. It replaces the warnings about fields and tasks.
- A read of a [large plain object](../docs/plain-classes.md#large-objects) saves nothing, and a change saves only itself, also in a transaction. Such an object takes more memory. Its state, and every backup, has [format 4](../docs/formats.md).
- A log line or a static counter no longer slows its object, and any other outside step slows a plain object only while it lasts. A line is now [logged by another thread](../docs/plain-classes.md#logging-counting-and-other-outside-steps),
  with the MDC but none of your own thread-locals, and with changeable arguments as their text.

**Deploys**

- Threads move with their objects, so a drain or a roll fails only [those that cannot](../docs/upgrades-and-backups.md#threads-that-cannot-move). `weft drain` names them at once, and prints the ID of each that it fails. `check-app --beside` lists the edited methods in which they could be parked. A node that is taken back gets the copies that it had.
- `weft roll --exec COMMAND` deploys to a fleet, several machines at a time. `weft drain`, and `weft status --machine NAME`, wait only for the shards of their own nodes.

**Slow machines**

- A node that is [slow, or has fallen behind](../docs/operations.md#a-node-is-slow), is noticed in seconds and relieved of its work, and gets it back once it is well. So is one with a slow disk or network. Calls to its hot objects wait elsewhere until those have left it.
  Both `status` commands have `"slow"` and `"behind"`, and `weft slow --by node`, new metrics and the page show how long calls wait on each node.
- The page lists a long queue in its true order, and a queue whose key has a line break. It escapes hidden characters in states and names, tells like names apart, and keeps its place through a reload.
  A client that is only joining makes no answer partial, and `--minutes` lists no older call.

**Checking**

- `weft check` also judges plain classes, large states and transactions on hot objects. `--cold N` keeps states on disk, `--faults stutter` slows a node, and `--faults all` names every fault.

**Large clusters**

- A frame that only computes on the answer of its last call now leaves its node with that call. A chain of such calls returns in one hop, and no longer fails with the nodes that it has passed.
  `weft stack` and the methods' times show such a frame on the node where its call ends. See the [guarantees](../docs/guarantees.md#what-callers-see).
- The controllers no longer tell every member of every shard's saves and rates. At 400 nodes that took 100 MB a second.
- Leases are renewed and granted on a thread and a connection of their own, so a busy process keeps its lease. A member has two connections to each controller, on the same port.
- Slow or absent controllers cost a pause. No member joins again for that, and threads that sleep or wait live on.
- The controllers pace views, joins and evictions for broken links, and log their load.
- Reading every machine's metrics at once no longer stalls the controllers, and load alone does not move their lead.
- After a tenth of the nodes are lost, repairs wait for them to return. A node that joins a large cluster connects to the others before it is given shards to lead.
- A node's loss among hundreds of thousands of waiting threads, or a mass cancel, no longer stops the cluster or evicts other members.
- The calls that wait at an overloaded node no longer slow it, however many they are, and its other objects go ahead of a hot one. If its waiting calls fill its memory, more get a `RefusedError`.
- `isAlive` and `interrupt` throw `ThreadFailedError` after 4 s if neither the thread's process nor the controllers answer. They waited for as long as that lasted.
- A node that is slow but runs hands its shards over, and is no longer evicted as frozen.
- An object that was on loan to a lost node is served while a dead thread is stuck in a handler. Only its locks wait for that thread.
- Controllers carry 4,000 members. Thousands can dial one at once, all controllers share a large change of the view, and one that restarts catches up in seconds.
  A machine's `/readyz` and `/metrics` no longer fetch the whole cluster's status.
- A member that joins again keeps its connections, and a busy one is no longer evicted for a broken link.
- A process that leaves the cluster just as one of its connections is being made again no longer ends a healthy member.

## 0.6.0

**Fixed**

- *Disks and locks.* A shutdown with `--drain-on-stop` keeps the copies spread, and a new disk needs no `drain --cancel`. The controllers can be replaced after the loss of two zones.
  Neither a replaced controller, nor drift under 10%, nor a lock behind your own interface gives two holders.
  A private lock or permit passes on only once its failed holder's calls have stopped, and no undoing frees it. A `finally` that releases one permit makes a failover free only one. A leading controller that nobody can dial gives way. A node of another history is refused, however far the cluster has gone on.
- *Saves.* No write outlives one before it under a lock whose holds change nothing, also after two deaths. Loads, scans, counted loops, failed readers and `getState` show no unsaved release.
  A write by a field updater or a bound `VarHandle` is saved, and a commit during a drain is not overwritten.
- *Undoing.* It takes back only the difference in a collection, so loops repeat nothing, and readers do not find a concurrent map empty. It fails fewer waiters. A failed consumer, a `finally` and a parallel fill no longer act on what was put back.
- *Tasks.* Tasks on virtual threads no longer hang their object. A drawn hash code is saved. What a task has told of is saved, also from inside `removeIf`, and a refused save reaches whoever waits. A fork/join wait runs no transaction inside another.
- *Callbacks.* Changes reach the originals through varargs, casts, inherited methods, Kotlin's and Scala's forms, and between two versions of a class. A callback sees what its own call of the lender has changed, and a lent map's entries keep working.
- *Clients.* Spring Boot jars, plug-ins, linked folders and the module path work as a plain class path does, and an odd `Class-Path` in a manifest aborts no JVM. Kotlin's default arguments and interface methods reach the object. Classes have the nodes' hash codes.
  All the atomics' comparisons match shared objects, `wait` and `notify` work by reflection, and a collection from another object's field keeps its type.
- *Loads and scans.* A load hook's checked exception leaks no monitor. A scan shows no half transaction, and its copy never passes for the object. `check-app` accepts loggers and enums with bodies.
  A cancelled load leaves no value made from empty fields, a failed one puts no timer off, and `tryLock` keeps its limit behind one. A part's transient value stays while the heap has room, and in an object under 16 KB always.
- *Edits.* A field that is added to a superclass gets its value from the constructor that the subclass calls. A read that caches a view in a library's collection is not refused.
  A field keeps its writes when a superclass or subclass gains or loses one of the same name. A saved Guava `EnumMultiset` takes an added constant. An older client keeps a field that has become a saved one.
- *Restores and drains.* A node from before a restore is refused even while no shard is served. A refused drain marks no node.
- *HTTP.* Callers with large heads do not get a small one's connection closed. A call keeps its outcome at a full memory, many large results end no console, and all who wait for one call get their 503 together. The page shows whole IDs and keys, a lock's true queue, and maps in their order.
- *Signals.* Deadlines no longer come early while a controller is silent. An inner `within` swallows no outer signal. Cancelling deeply nested forks ends no node.
  A second signal wipes out no cancel or deadline, and a cancel outlasts its sender's eviction or exit. A transaction that runs again keeps its interrupt. `toFuture()` outlasts a lost lease, and `weft kill` waits for a retry's attempts.
- *Memory.* Updates that grow nothing, objects that shrink, ended tasks and timers that are always due end no node. Large transactions are refused first, and large writes that many small ones follow wait.
- *Others.* A variable of two types outlasts a hop. The agent reuses no stale woven class. A name's last address serves while lookups fail. Idle connections no longer stop a console.
  A save no longer breaks a subclass of a concurrent queue. The repeat of a committed transaction whose result cannot be read throws `IllegalStateException`, and no longer `RefusedError`.

**Cost.** `bench plan`, `hot` and `peak` took 1% to 2% more CPU, and their p50 rose by 7%, 4% and 9%; see [the runs](cost-of-fixes.md). A callback that changes a value and then calls another object takes about twice as long, or six times if its lender holds no monitor.
A failover waits for one save on each node that has written lately.

## 0.5.0

**Changed**

- 400 nodes on small machines start without evicting each other. Their p50 is [within twice the floor's](../docs/scale.md), but their p99 is not. A machine with a hot key hands its other shards over.
- One caller's remote calls take about a tenth as long on machines with idle cores. Both ends then [poll](../docs/internals/scheduling.md#batches) for as long as it keeps calling.
- A node that has less than a core to itself keeps its compiled code through a crash, and so recovers sooner. Its calls cost about 15% more CPU than with a whole core's options. A local cluster now counts as such once it has as many nodes as cores; see [the JVM](../docs/internals/scheduling.md#the-jvm).
- Libraries run faster on a node, above all those that use an executor. The agent keeps woven classes in `~/.cache/weft/woven` for its next start; see [embedding](../docs/embedding.md).
- [Cancels and deadlines](../docs/cancels.md): `cancel()` also ends a wait for a monitor, and takes the thread's children along. With it come `Weft.within`, `uncancellable`, `tryLock`, `fork`, `firstOf`, `toFuture()`, `weft cancel` and HTTP's `"timeoutMs"`.
- `Weft.scan`, `weft get`, `weft export` and the web page [show saved state](../docs/data.md), without taking a monitor. The console now joins the cluster for that even if it has no `--app`.
- `POST /v1/run` is a [call over HTTP that stores nothing](../docs/http-api.md#calls-that-store-nothing), for reads.
- The web page's *Cancel* and HTTP's `/cancel` now cancel, where they only interrupted. A call that queues for a monitor ends with `CancellationException`, in the state `cancelled`.
- `weft machine` can run in [containers](../docs/deployment.md#containers): `--drain-on-stop`, `--monitor-port` for probes and its own nodes' metrics, and `--machine`. A key file's group may read it. `deploy/` has an image's recipe, StatefulSets and a sandboxed systemd unit.
- Later releases can be rolled in while the cluster serves: it speaks one level until [`weft upgrade finalize`](../docs/upgrades-and-backups.md#finalizing-an-upgrade) raises that. `weft rekey --rolling` [replaces the keys](../docs/deployment.md#replacing-the-keys) without a stop.
- With `weft machine --zone`, a cluster in three [zones](../docs/deployment.md#zones) or more survives the loss of one. It can be given them while it serves, and `weft check --zones` loses them.
- `Weft.atomically` and `@Atomic` change several objects [all or nothing](../docs/transactions.md), and with an ID only once. `weft stack`, `weft locks` and the metrics show them, `weft check` judges them, and `weft bench --atomic` times them.
- A thread carries its unsaved writes along, so it seldom waits for a save on its way, and no longer fails because a write that it has seen was lost with another node.
- A write can be saved in another shard's log before its own. So a shard that fails over waits for the logs that fail over with it, and [two bad disks](../docs/limits.md#two-bad-disks) can cost it its last writes.
- After a power cut of the whole cluster, one missing machine can stop every shard. `weft status` names it. `weft accept-data-loss` goes on without it, even if it had a controller, and loses nothing if the other disks are sound.
- Under heavy load, calls have a [shorter tail](../docs/performance.md), and a cluster takes about a fifth less memory.
- Processes that share cores collect garbage in turn. They agree through an empty file, `.weft-collecting-USER` in the temporary folder, which stays behind.
- A call waits, with its locks, while the process that began its thread has been silent for 2 to 3 s. It goes on if that process answers, and fails if it is evicted.
- A failed call's error comes once all the nodes of its chain know of the failure. If one does not answer, it comes up to 0.5 s after the call's 4 s limit.
- `weft status` shows the migration, and has `migration` in its JSON. It and `weft cluster up` exit with 1 while a changed application is refused.
- `weft check-app` warns of each method whose tasks may change an object during a hold of it.
- Saving or passing a library's set or map costs more, for a checksum of its keys: about 1.5 times as much for Guava's, and 3 times for one without serialisation hooks.
- `weft machine` and `weft controller` take `--log-port`, so that a firewall needs only fixed ports between controllers.
- Weft's processes, and a JVM with its agent, remember a DNS answer for one second instead of 30, also for the application's own lookups. So a node may return at a new address under its name.
- A new `cluster up` refuses a folder that already has `weft-app`, `config.new` or `config.draft`.
- `--name` and `--object` of `weft threads` and `weft locks`, and their HTTP parameters, match in any letter case. The new `--search` takes a name, an object or an ID.
- `weft locks --limit` also applies to the hottest objects, and the command says when there are more.
- The console reloads its certificate and key when their files change.
- The web page shows who queues for each lock, shows more of any list on request, searches by ID and object, and can be used by keyboard. Its warnings and
  the chosen thread stay on screen, and a refresh keeps selected text and the focus.
- Nodes, clients, the console and the agent check at their start that the JDK has every internal that Weft uses. If not, they exit with one error that names what is missing and the JDK's version.
- Weft no longer opens the JDK's packages `jdk.internal.vm` and `sun.nio.ch`. An application that reflects on them needs its own `--add-opens`.
- `weft check` learns from its record where each object was, and no longer guesses. Its verdict tells what was lost or wrong from what was only late, and `findings.txt` gives each late thread's route and faults; see [testing](../docs/testing.md#weft-check).
  Its record has version 3. Judge an older record with the release that made it, and give a cluster for `weft check --dir` this release's `weft check app`.

**Fixed**

- On a busy node, `Weft.delete` under the object's monitor could go through while another thread was in that object.
- Overload let so many threads in that a node's loss gave late errors. A queue at one monitor held back every start.
- With two nodes lost, errors came late behind locks. A monitor's holder now fails at once if it needs a shard without a quorum, and a long queue of such holders fails together.
- A process that crashes alone on its machine is evicted in under half a second, if the controllers can [reach its port](../docs/deployment.md#network).
- A node's loss on full cores could stop the cluster for ten seconds or more, as thousands of failed threads were taken for stuck.
- A write to a map's entry could be lost after an undoing, if the entry had reached its call through a field.
- A node that was frozen for most of the time kept its shards, and slowed the whole cluster. It is now evicted, or hands them over, and leads none until it runs well again.
- Fewer interrupts are late after a start or a crash. Nodes and clients run both of the JVM's compilers at a lower priority.
- One process's mass cancel made the interrupts of others late.
- Full memory no longer ends nodes. Growing writes get `RefusedError`, while reads and deletes go on. `weft status` and `weft_memory_used_percent` warn before that.
- Many large arguments, exceptions or joined results no longer end a node. A call may now [wait for room](../docs/state.md#limits) for its arguments, or be refused.
- A failed call no longer overwrites a write that followed from its error in a handler in the middle of its chain. Such handlers now run once the later nodes have heard of the failure.
- Two nodes that came back on old disks could undo writes that other shards had saved.
- A failed call could overwrite a later write on a node that was cut off together with the writer.
- A process that reached neither a node nor the controllers gave its errors after more than 5 s.
- A client with a broken link to a node that it did not use was evicted when another client's call was given up.
- After a whole cluster had gone back to old disks, a node with newer data was admitted, and one of the two histories was overwritten. It is now refused, and keeps its data.
- A failed hold no longer undoes a task's write that another thread has learned of by a plain flag, or from the holder.
- A task that is handed a part of the state has its changes saved, even if native code makes them.
- A failed call no longer overwrites a write that followed its error.
- Permits are no longer lost or doubled when a caller fails after handing them on, when a helper releases them, or in a subclass of `Semaphore`.
- A skipped `finally` no longer strands a `StampedLock` or a Scala `lazy val`.
- A holder's release of a running call's permit is no longer lost or doubled when that hold is undone.
- A skipped `finally` no longer leaves a transient flag or count set.
- `weft check-app` no longer takes a protected helper for a call without the monitor.
- A failed call's parallel stream no longer overwrites a write that followed the error, in its own object or in another. Nor do `Arrays.parallelSetAll`, `parallelSort` and the like. The worker fails or is refused, or the object fails over.
- A dead thread that is stuck in a wait keeps its object out of service only if it has a lock.
- A refused release beside a transient cache gives `RefusedError`, not `ThreadFailedError`.
- A callback no longer loses a change to a copy, and is no longer refused for reading through a getter that fills a field. An argument that it returns, or throws in an exception, is the caller's original.
- A transient field that a constructor has filled no longer loads empty without a refusal.
- Mockito's `same` matches any handle of a shared object.
- A library's table whose keys have expired or changed in place opens as it was after an unrelated edit, [with some exceptions](../docs/limits.md#a-tables-missed-key-is-blamed-on-an-edit).
- Your own set or map is refused, where it missed keys, after an edit of a helper or strategy that places strings or numbers in it.
- Loading one of the JDK's changeable hash collections no longer makes a deleted key exist again.
- A sorted collection of shared objects is sorted anew after an edit of a helper of its order, whatever that order reads.
- Scala 2's lazy vals keep their values when they are added, removed or reordered.
- A stray file, such as `.DS_Store`, made a controller delete its log. Controllers and nodes now ignore stray files, and keep a log that they cannot read. `weft prepare` deletes only its own caches.
- Only the first line of `WEFT_OPTS` counted.
- A slow disk could stop a controller's lease grants, a lack of free ports ended its process, and a pause of half a second deposed a leader.
- Idle connections could use up a low limit on open files, and one failed connection paused a port for a second.
- A long-lived virtual thread kept the data of the logical thread that had made it.
- `weft threads`, `/v1/threads` and the page listed arbitrary threads as the oldest. `weft locks --object` missed a busy object among busier ones.
- A stack showed a queued call on its caller's node.
- The page showed old health as current, could mix up two threads after a click, interrupted twice on a double click, and left no way to sign in after the dispatchers' token.
- A dead node now keeps its row, and `weft_member_up` at 0, until it is back or retired. A retired node is no longer reported as down. A client no longer takes over its namesake's metrics.
- A console that the cluster had refused never joined, and passed `/readyz`. It now tries again, and is not ready meanwhile.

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

**What the fixes cost**

- An object that has used a part's transient field, or one of whose own began with a value, stays in the heap until that is nearly full.
- A handler inside a lost monitor waits for the barrier and for its turn, unless its thread is known to be the holder. An ordinary thread's error waits with it.
- Each save of a cluster of one node waits for the controllers.
- After an upgrade, and until its object is saved again, each load looks up the keys of a library's table, and compares the shared keys of a sorted collection by their saved states. So does each call to or from an embedded client.
- While results take a sixteenth of a node's heap on their way out, methods that give over 4 KB take turns, with their monitors held.
- A thread that has gone through a collection in its call can fail when another thread's change to that collection is undone.
- A failed call's permits come back only when the tasks that it gave out with them have ended. In an object with private locks, its writes without the monitor stay if another call may have read those fields.
- An error comes 0.2 s later in a process that reaches no node. If that cannot reach the controllers either, or they cannot write their log, it can come after 5 s.
- A callback that keeps an argument or returns a part takes up to four times as long, and making a `StringBuffer` under a monitor seven times.
- Against 0.2.0, by the median of three runs in turn: `bench peak --rate 7700 --kill-node` on 10 cores takes 5% more CPU, and its p99 is 57 ms, against 35. A restart with two million objects takes 8.9 s, against 6.8.
- A restore sends objects above 2 MB one at a time. Two drains that begin at once, and do not both fit, may both be refused.
- While a failed call is stuck in an object with private locks, each reader of its fields compares them with the last save. With a map of 200,000 entries, a read took over 0.5 s on a busy machine.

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

**What the fixes cost**

- A change to an object of over 256 KB goes through all its state again. For one `put` in a 10 MB map, the release that worked so took 73 ms, and 0.2.0 took 2.3.
- Beside a holder, a call that goes through a field encodes it twice. A state takes five more bytes for each record and collection.
- An interrupt from a thread with unsaved releases waits for them, unless its target cannot reach the outside.
- A thread of your own that fails in `wait` first gets its monitor back, so its error can take longer than 5 s.
- With two copies on one machine, saves wait for the third. A node takes up to about 3% of its loop to take decided versions off stored values.
- A process whose application makes a class loader runs with a Java agent from then on, so its virtual threads switch more slowly.
- Formats: the controllers' log and the shard map have version 3, and the list of classes version 2. The value format keeps its number, and has more kinds of layout.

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

**New**

- [Retries](../docs/failures.md#retries) under one handle that can be cancelled, [durable timers](../docs/failures.md#timers), and a
  [hook after each load](../docs/failures.md#the-load-hook).
- A [unit test](../docs/embedding.md#in-a-unit-test) can fail a thread at a chosen call, and move the timers' clock.
- `weft slow`, the web page and the metrics show [where the time of calls goes](../docs/operations.md#a-plan-is-slow), by method and by object.
- The optional module `weft-telemetry` [carries OpenTelemetry's context and SLF4J's MDC](../docs/tracing.md) with a logical thread.
- `@RenamedFrom` lets a [renamed class](../docs/state.md#changing-a-class) take over its objects. Without it, the rename is refused.
- An HTTP call can [require that its object exists](../docs/http-api.md#exposing-a-method), and `dispatcher.token` allows only calls.
- `weft bench --parts` spreads one region's load over several machines.

**Faults**

- An interrupt reaches a parked head in two hops, whichever other nodes are lost. It never waits for its sender's saves: its target
  inherits them, and fails if they are lost.
- Errors come within 5 s in more cases: under load, with two nodes out, and while the controllers cannot evict.
- A member is no longer evicted for being slow to join or to stop its dead threads. A silent one is evicted after 3 s, not 2.75 s.
- A lock that is lost with its node is kept until every frame of its dead holder has stopped. A handler that is stuck in library code can
  [hold up that node's other locks](../docs/guarantees.md#what-callers-see); `weft locks` names the thread.
- Under overload, `Weft.start` also waits when threads queue long for monitors. One slow node no longer stops a client's starts.

**Speed**

- Calls, saves and idle nodes cost less, and a busy cluster takes about 40% less memory. Saves overlap under a held monitor in a cluster of any size.
- A small change to a large object [costs about what it does in a small one](../docs/state.md#limits). Large arguments and results no longer hold up
  other threads' calls and cancels.
- Copies of states under 4 KB lie outside the heap. `-XX:MaxDirectMemorySize` limits them, and `weft_off_heap_bytes` shows them.
- Some things are [slower](../docs/performance.md). When a node is killed under heavy load, plans have a longer tail, more interrupts take over 200 ms,
  and the last `ThreadFailedError` comes seconds later. `notifyAll` with 10,000 remote waiters takes two thirds longer. `bench hot` has a tenth
  more latency under load, and `bench plan` a longer tail just above the rate that it holds. Stores cost more on a node where an object has used a static.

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

**Faults**

- Errors come within 5 s under repeated short pauses and one-way cuts, and for calls that do not queue, under overlapping faults. Overload alone fails no call that has begun.
- A cluster at peak load gets through a node's kill in seconds. `Weft.start` paces new threads meanwhile, and under overload.
- A member that is slow to stop its dead threads is evicted alone, without those that wait for it. When over 16 are slow
  themselves, they get 30 s and not 6.
- A short lapse of the leases fails no parked call in a cluster of over 32 members.
- An interrupt from an object whose fields are all final values does not wait for other threads' unsaved writes.
- A slow link, or a complaint that arrives after its link has healed, evicts nobody.
- Threads in an object whose shard has just moved do not fail when the shard's new node does.
- A thread that dies while it sleeps or blocks in the JDK gets `ThreadFailedError`, never `InterruptedException`.

**Speed**

- Garbage collection does not pause nodes and clients.
- Processes start from a cache of loaded classes, which the build or the first start makes. Where Weft's folder is read-only,
  run [`weft prepare`](../docs/commands.md) once.
- Calls cost less CPU, hot locks change hands sooner, and a small change to a large object is saved faster.
- Clusters of over 32 nodes send far fewer packets, and a node that returns to one takes a shard every 4 s.
- A controller's heap follows its live data.

**Other changes**

- A call whose unsaved change is erased by the undoing of another thread's writes gets `ThreadFailedError`.
- Calls that hold mutable state and use a large mutable static are slower, until that static has been searched.
- `Weft.start` serves waiting callers in order.
- On a crowded machine, a client that Weft launches narrows the JDK's scheduler of virtual threads. Set
  `jdk.virtualThreadScheduler.parallelism` to keep it fixed.
- A key whose `equals`, `hashCode` or order depends on a transient field is refused at the release, not at the next load.
- Recursion in a shared object goes as deep as in a plain JVM. Endless remote recursion ends sooner, and its
  `StackOverflowError` keeps 24 elements of its trace.
- The arguments of a shared class's `super(...)` or `this(...)` may take locks and start tasks.
- `weft check` has the faults `blips` and `lost-tail`. `weft bench` counts its violations by kind.
