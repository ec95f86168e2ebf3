# The upgrade notes of earlier releases

These are as each release gave them, with every case that it began to refuse. Later releases have changed some of those rules again.
The [changelog](../CHANGELOG.md#from-a-release-before-060) has the steps that still hold.

## 0.6.0

This release only fixes bugs. Those that are left are among the [known issues](../docs/known-issues.md).

**Upgrade the cluster**

- Roll it in from 0.5.0, and then run `weft upgrade finalize`. Until then, a replaced controller can still grant leases, a machine with `--drain-on-stop` stops without a drain,
  and two old disks go unnoticed. Parts of the fixes for callbacks, private locks, stages, joins, and Kotlin's and Scala's code are off too.
- **A shard that has lost writes which the controllers knew of waits for `weft accept-data-loss`.** After two old disks it went on in silence, and after two empty ones with a note.
- **A drain on stop no longer retires a machine.** Run `weft drain` on a pod's nodes before you lower `replicas`.
- 0.5.0 cannot read a method reference such as `guard::lock` from this release, if it names a lock's or a semaphore's method by an interface of your own. Do not send or save one before you finalize.
- `check-app` and `cluster roll` fail if they cannot check some object, unless the application is unchanged. Move calls from fields' initialisers to `@OnLoad`, or pass `--accept-unchecked`.
- The saved value of a field that has become transient or static is dropped only once all nodes run one version. Drain the nodes that are gone for good.
- A command exits with 1 if its output cannot be written, so a script with `pipefail` must read all of it. `weft run` refuses an argument that the locale cannot spell; set `LC_ALL=C.UTF-8`.

**Upgrade your code**

Each of these could lose a write or give a wrong answer, and now gives an error.

| what is refused | instead |
| --- | --- |
| the use of a shared object by another thread's stage that runs on a transaction's thread. The transaction fails too | complete the future after the transaction, or use an `Async` stage |
| any use of a shared object by a transaction's task, also one from a `ThreadFactory` or `submitWithTimeout` | have the task return a result |
| a task that was handed a part or a lock, and begins after its object has moved. One that is running with a lock makes a drain wait | hand it a key |
| a failed call's task that changes a field which another thread has changed since | cancel it, or retry the call |
| a change to `this` after `Weft.delete`, also by a task or a timer | delete last, or use `Weft.get` |
| a task's or a static's change to a part that an undoing has replaced, as it does with some queues and heaps. A static that holds one sees no later writes | use a method of the object |
| a callback's store of the very value that it was lent, if the original has changed meanwhile | make the change in a method of the object |
| a kept listener that advances an iterator of its maker's state, reorders a captured map, or changes what it attached during its loan | reach the value through a field |
| in a scan's filter, view or load: tasks that use shared objects, signals and joins, other objects' monitors, and later changes to a copy's parts | do that in the stream; give statics the object, not its parts |
| a load of a library's collection whose private fields have changed. The state is kept | see [changing a library](../docs/state.md#changing-a-library) |
| a load of a field that was renamed together with its class | keep the field's name and add `@RenamedFrom`, or declare the old field transient |
| a load after an edit of the hashes or the order of keys in your own table, a sorted array or list, or a library's heap | first move them to a set, map or queue of the JDK |
| a load of a field that was added to a superclass, if the subclass's constructor works out its value | pass a constant |
| a constructor that configures a transient XML parser, number format's symbols, cookie store, SSL context or image | do that in the field's initialiser or in `@OnLoad` |
| an HTTP result with a hidden field, or a subclass of `AtomicReference` with fields | return a record |
| the fields of a shared class in another source file, in a program that is started from source | compile it first, or call a method |
| the agent beside an AOT cache or archive that has preloaded the application's classes | start without it |
| a shared class that no scan has seen, if its interface with default methods has loaded first | put it on the class path |
| under a proxy's lock, a call on a shared object with one of that proxy's interfaces | lock the object from `Weft.get` |
| a change to a part that a callback has collected, as by `dock.each(late::add)` | change it in the callback or in its object, or copy it |
| a kept inner listener's change to a value that its maker gave it, also inside `List.of`, and uses again | give it a copy |
| after an undoing, a write through an earlier iterator or entry of a queue or a `TreeMap`, and the next step of an `ArrayDeque`'s iterator | go through the collection again |
| outside code's first `hashCode` of a part that draws its hash | draw it in the constructor |
| the release after a re-entered method's result was refused, if that method's fields have changed. The hold is undone | return a copy, such as `Set.copyOf(map.keySet())` |
| a read of a field that a failed constructor had yet to set | delete the object, or assign the field |
| a transaction whose load hook a deadlock has cut | use the object once before the transaction |
| a task that was handed a part, and begins after its object has left a nearly full heap | hand it a key |
| `join` of a thread whose origin is gone, if it has succeeded or nobody knows how it ended. It was reported as failed | catch `RefusedError`, and keep results in shared objects |
| without the agent: a cancel or a deadline of a thread that stays queued for a monitor, and a body that throws after its limit on a thread that Weft did not start | use the agent, or `Weft.start` |
| an HTTP argument with another value for a constant final field, and a result that is your own collection with further fields | leave the field out; return a record |
| a scan that depends on an added field with a random or timed default, which `export`, `get` and the page leave out | call each object once |
| the JSON of an object over 1/32 of its node's heap or 1/16 of the tool's | use larger heaps, or `Weft.scan` |
| any store by a lambda that a scan's view has left in a queue, and after that all such jobs of that view | scan with methods that leave no job behind |
| `setValue` on a local map's entry, in a call that has gone through a collection which is then undone, and that has caught its own hold's refusal or cannot unwind | use `put` |
| a transaction's join of a future, after 4 s, while a job from its worker's queue may be waiting for it | join before the transaction |
| a change to a getter's copy of a part, by a callback's helper or by Kotlin's or Scala's `other.items += x`. Filling a cache in a plain field counts | make the change in a method of the object; to read, put the property in a `val` first |
| a change to a part in a Scala default argument that does more than read a field, or in a Kotlin default that also uses a static or your own constructor, or comes before such a one | use an overload |
| a shared Kotlin `suspend fun` that really suspends in a call from outside. Its caller was never resumed | block in an ordinary function |
| another thread's stage that a holder runs in the middle of a sort, if it changes a field that the holder has used | complete its future after the sort |
| a native method's change to another object's array; a method handle of an accessor that gives another object's part | pass a copy; call a method of the object |
| `LambdaMetafactory` on a looked-up handle of an abstract `lock` or `unlock` | use a method reference |
| an HTTP result whose marked getter throws, or whose own serializer a default mapper cannot make | give the serializer a constructor without parameters, or return a record |
| past 93% of a node's budget, a load that would save an added field's default | make room for the default in every object before you add the field |
| a transaction with over 256 KB of states, if open transactions have taken a node's free budget. It is undone. In a heap of 256 MB that hits a single one of 20 MB, which 0.5.0 committed | run fewer at a time, split them, or add memory |
| a call that has waited a minute behind a constructor or load hook which is in one untimed wait for a latch or a future | give that wait a limit, or move it into a method |

These behave otherwise:

- **A failover frees a running call's permit only if a `finally` or a resource is sure to release it.** Release in one, or the permit stays taken. A `Lock` that is held between calls stays with a failed thread until that ends or next uses Weft, so unlock in a `finally` too.
- **A callback's changes are stored before it calls another object, releases a lock or signals**, and stay if it fails later. If it must be all or nothing, make its changes after its last call, or make the lender's method `@Atomic`.
- A running call's writes are saved once it signals, and stay if it is refused later. A stage that a holder runs by completing another thread's future keeps its writes, and may save the hold so far. Complete the future after the release if the hold must be all or nothing.
- If a transaction is undone while another call has read one of its fields under a private lock, and that call then changes the field, the object fails over.
- `failAfter` lets an `@Atomic` method commit first, so a test of a step that is not safe to repeat now fails.
- An HTTP result leaves out the fields that your Jackson annotations hide. Remove the mark if a caller needs one. It has a field as its marked getter or its own serializer of text gives it, and so masked. Results that differ only in their class have `"@class"`, which strict readers must allow.
- `export`, `get` and the page show the own fields of collections, atomics and exceptions. Such a value is now an object, with the rest as `"$value"`.
- `weft status --wait` prints its report also if the time runs out.
- A `synchronized` block gets the exception of a load hook that fails, where it got `RefusedError`.
- A call that a helper makes on a callback's `this` now borrows, and so does an inner listener that never uses its outer object. To keep a copy, pass one, or make the class static.
- A callback that gets a part of its object through a cast, a variable, a helper, a branch or an inherited method runs in that object, so its arguments must be copyable.
- A callee's change to an argument that its callback only reads stays in the copy. Return the value.
- If a task's save is refused and no future takes the error, the call that gave it out fails.
- Code that finds a scan's copy in a static waits until that object's view has ended, and is refused after 3 s.

## 0.5.0

Failed calls and copied values have new, simpler rules. What they cannot mend is in the [limits](../docs/limits.md).

**Upgrade the cluster**

- The wire version is 7, so this release cannot be rolled out. Stop every process, clients included, and start them on the new one.
- States and backups have format 3, which earlier releases cannot read. Take a backup with the old Weft, stop every process and client, and start the
  new Weft with the application unchanged. The nodes then [migrate](../docs/upgrades-and-backups.md#migration) every object while they serve. Change the
  application once `weft migrate --dir DIR` has returned. A restored backup of an earlier release is migrated in the same way.
- If the application changes before that, calls to the objects that are left are refused. Go back to it, or run `weft migrate --accept-app`.
- `weft migrate` names each object that holds a value which is now refused, and the fix. Such an object can be read, but not changed, until a version mends it.
- A saved `Semaphore` now also has the number of permits that calls have returned with. Those that earlier releases saved load as they are, with none counted so. Until the permits from before the upgrade are back, a crash can leave one too few, as it could before.
- Nodes now refuse growing writes at 90% of a [memory budget](../docs/operations.md#memory-is-running-out). Give more memory to a node whose copies take over two thirds of its heap, or over 85% of its direct memory.
- If you narrowed `net.ipv4.ip_local_port_range` for the controllers' log, give `weft machine` a `--log-port` and widen the range again. The old setting still works, but outgoing connections can use up a narrow range.
- A client's metrics have the new label `incarnation`, and its `member` never ends in `#N`. Sum by `member` in queries that follow a client across restarts.
- The console no longer starts with a `--cert` that has expired, is not yet valid, is not for servers or does not match its `--key`. Renew it first.

**Upgrade your code**

Depend on `weft-api` 0.5.0 once the migration is over.

- **Catch `RefusedError` from `Weft.start` if over 1,000 threads may call it at once.** Under [lasting overload](../docs/internals/scheduling.md#overload) it is now refused without a wait. A process can have at most 10,000 threads at work, or 625 for each node; those that wait or sleep do not count.
- `check-app --beside` and `cluster roll` refuse a version that adds `equals` or `hashCode` to a shared class. Stop the cluster and its clients for that edit.
- They also refuse one in which an object hashes or sorts otherwise inside a class that hashes or compares it, but is no set or map. First move such keys to one of the JDK's collections.
- **A holder's tasks are no longer undone with its hold.** Code that a holder gives to an executor, a future, a thread, a timer or `Weft.start` now
  [writes without the monitor](../docs/state.md#when-a-call-fails), so its writes stay if the holder fails. If it changes a field that the holder has changed, it
  saves the whole object: the holder's writes so far then stay too, and the task is refused if the state cannot be saved just then. Parallel streams are
  undone as before. Run `weft check-app`, which names each such method. Where a hold must be all or nothing, have its tasks return results that the
  holder stores, or use a parallel stream.
- **An undoing stops a worker that the hold has started, even if that serves other threads** or is a library's own, unless a `ThreadFactory` made it. It gets
  `RefusedError` whenever it uses the object. Start long-lived workers before the monitor is taken, or after the release. The tasks that a task starts
  in its turn are no longer stopped, so cancel those yourself if a retry must not run beside them.
- **A task that is handed a part of the state now counts as running in that object,** even if it only reads. So `Weft.delete` is refused until it ends, and it saves the
  object as it ends. That save fails if a call without the monitor keeps a future in a saved field just then, and waits for such a call's sort. Hand such a task a copy.
- A task that changes a field which its holder has changed is refused if that holder keeps a future in a saved field, or waits for it in a comparator. Keep futures in
  local variables, and have the task return a result.
- **Release permits in `finally`.** A failed call now keeps a permit that none of its handlers or tasks releases, as in plain Java. Its other writes without the monitor are no longer undone either.
- **Retry on `ThreadFailedError` also where no node of yours was lost.** An object is loaded from its last save, and all threads in it fail, if a failed call changes a field that another thread has changed since, or has a handler skipped outside the monitor. To spare a busy object that, count the calls in it with a `Semaphore`, not with a counter that a `finally` changes.
- **Hand a permit on only after the call that took it has returned.** A failover frees the permits of running calls. A release by another thread now counts first for a permit that a call has returned with, so a crash can leave one too many in a semaphore that is used in both ways.
- A [callback's](../docs/programming-model.md#callbacks) changes to its arguments and captured values now reach the originals. That goes for every lambda, method reference and inner object that a shared class's code makes, also inside another argument. To keep such a change private, copy the value first. Make an inner class that is only data `static`.
- Such a change is an error if the value is concurrent, has transient fields or extends a JDK collection, if other code changes it meanwhile, or if the thread re-enters the object that has it in its state. A lazy getter's store counts. The callback's other writes stay. Make the change in a method of the value's owner.
- It is also an error in or beneath an object that has transient fields, a `synchronized` method or a `Lock`, or that the callback locks; and in a part of an object whose monitor only the callback takes. Lend a plain value, and hold the lock around the whole call.
- A callback that has been kept or returned may not change a captured value, even a counter or a `Random` that only it uses. Nor may it change a part of its object that it has in a field. That goes for listeners that are already saved, too. Keep such data in a field of the shared object, or in a declared field of a new inner object, and register the listener again.
- A thread may not change a value that a callback has just changed under the same shared monitor, if it held that monitor while the callback's changes were stored. Hold the monitor around the whole call of the callback.
- A callback that gets a mutable value from a method or field of its object, or makes a lambda on it, now runs on that object's node, with that node's statics and I/O. Its arguments must be copyable. To keep it in place, read the value into a local variable beforehand.
- An object is refused if its constructor changes what a transient field holds, even to warm a cache or draw from a `Random`. Use the field's initialiser, `@OnLoad` or a local variable.
- An added field of a mutable type is refused if a constructor reads it. Give it a complete initialiser, and move the read out of the constructor.
- A Groovy closure of a shared class can no longer be passed or saved. Pass the object, and call its methods.
- A state may no longer hold a changeable value that loads as its process's one instance: a Kotlin `object` that inherits a `var` or a mutable collection, or a value without `equals` that `readResolve` or `writeReplace` takes from a pool, such as a Scala `case object` with such a field. Its changes were lost at each load. The refusal names the field. Make that final and immutable, or `transient` if it is a cache, or use an enum. Joda-Time 2.1's `DateTime` in a zone with daylight saving holds such a value. Joda-Time 2.12.7's does not.
- A pooled value with `equals` now loads as an equal copy if the pool's instance holds other data, even a memo. Compare it with `equals`, or make the memo `transient`.
- After an edit, the load of a sorted collection calls, and may wait for, shared keys whose order changes their state or reads what a load hook sets. Order by saved fields to avoid that.
- A value of a Scala `Enumeration` is refused in state unless a static field names it. Declare it in a top-level `object`, with Scala 2.13 or later.
- An added Scala constructor parameter with a default is refused, where it loaded as null or zero. Declare the field in the class's body, with an initialiser.
- A state is refused if a class has lost an interface or a superclass that one of its collections needs. Take such values out of the state in an earlier version.
- If you copied the payment recipe of `docs/guarantees.md`, take the [new one](../docs/guarantees.md#changing-two-objects). The old one could lose or make money when its caller held an account's lock.

## 0.4.0

This release fixes [bugs that lost data, answered wrongly or hung](fixed-by-release.md#040).

**Upgrade the cluster**

- Take a backup. Stop every process of the cluster and its clients, and then start them on this release: the wire version is 6, so a rolling
  restart is refused. Stored data and backups open as they are, but earlier releases may not open what this one stores.
- `weft check` exits with 3 if nothing was violated but a promise went untried, as with a short list of `--faults`. It and `weft bench` excuse less; see [testing](../docs/testing.md#the-workload).
- The controllers' log has format 4. States and backups have format 2, so that earlier releases refuse them by their number. 0.3.0 had written layouts that 0.2.0 cannot read as format 1.
- `weft drain --cancel` waits until its nodes have joined, and exits with 1 at `--deadline`. Start a node before you cancel its drain.

**Upgrade your code**

Depend on `weft-api` 0.4.0.

- Over HTTP, a result that keeps its data in transient fields, or a subclass of a JDK collection that adds fields, gets `resultError`. Return a plain collection or a record.
- A `Path` whose name is not in the process's encoding is refused. Use its URI.
- While two versions run, a call into a lambda that uses its object's fields is refused if that lambda has been edited. So is an older caller's use of a field or private method whose name a subclass has since taken too.
- Locking an interface proxy for a shared object is refused, as for a subclass proxy. Lock the object from `Weft.get`.
- A holder's task that has written, and then is the first to use a shared object and so constructs it, keeps its writes if the hold is undone. See [a holder's tasks](../docs/state.md#when-a-call-fails).
- Any change to a field or a part after its method has deleted the object is refused, also if it leaves the old value. Delete the object last.
- A [callback](../docs/programming-model.md#callbacks) that uses its object, and changes an argument or a captured value that it neither keeps nor returns, is refused, also if that was only scratch. So is a read that fills a cache in the copy, unless a getter itself fills its own object's field. Let it use a copy of its own.
- A holder's task that has written, and then changes a `StringBuffer` from before the hold, keeps its writes if the hold is undone. Make the buffer under the monitor.
- A transient collection that a constructor fills by `computeIfAbsent`, through a getter or in Kotlin or Scala is refused, unless it is a cache. It came back empty. Fill it in its initialiser.
- Reading a transient field that a load could not rebuild throws, where it gave null or zero. Mend the `readObject` or the initialiser that the error names.
- An added Kotlin property is refused if a subclass passes a value in place of its default, and so is a Scala trait's added or transient field that is set in two steps. Give it an initialiser that does all the work.

## 0.3.0

This release fixes [bugs that lost data, answered wrongly or hung](fixed-by-release.md#030).

**Upgrade the cluster**

- Take a backup. Stop every process of the cluster and its clients, and then start them on this release: the wire version is 5, so a rolling
  restart is refused. Stored data and backups open as they are, but earlier releases cannot open what this one stores.
- A cluster is ready only once its copies are on as many machines as are up, to three. Scripts that wait for that wait longer after a machine has been away.
- `drain` and `cluster roll` refuse while the copies would have to go to an absent node. Start that node, or drain it too.
- A backup's file system must have hard links.
- A local cluster's folder that is copied, or moved to another file system, gets new ports, keys and tokens at its next `cluster up`.
- The console ignores the `sun.net.httpserver` options. If you have edited `conf/`, make the edits again in the new files.

**Upgrade your code**

Depend on `weft-api` 0.3.0. Each refusal below names its cause and its fix, and takes the place of a silent loss or a wrong answer.

- An undone hold loads its object afresh if the class or a part has a transient field that can hold data, and the threads in it fail. Keep connections in a static.
- A holder's task that does I/O, logs, or changes another shared object has its writes saved first, so they are not undone with the hold. Where
  they must be, have the task report only by its result or by a latch that the holder made.
- `readObject` cannot change a saved field; migrate data in an `@OnLoad` method.
- Refused at a release: keys that have become equal inside a record, `Optional`, `Set.of`, `Map.of` or `Hashtable`; an order that depends on a transient
  field; a primitive transient field that a constructor works out; a change to `this` after it has been deleted; a change to a copy of another object's field.
- Refused in a new version: an added field whose initialiser changes saved data; a renamed field, also at zero or with its class; changed type arguments of a
  superclass; a library's set or map whose keys have changed; a `@RenamedFrom` name that is also a present class's; a roll that makes a `transient` field a saved one.
- A lambda or anonymous class in a call is refused if its code differs on the other side. Edit one only in a release that reaches both sides together, or pass data.
- A class whose loader cannot see Weft is refused when it locks a shared object. `Weft.delete` is refused while another thread holds one of the object's private locks between calls.
- If only the caller cannot read a `synchronized` method's result, it gets `IllegalStateException` in place of `RefusedError`, since the writes stay.
- The result of an ended thread is kept only if code has taken its ID, by `id()` or `Weft.currentThread()`.
- Over HTTP an enum goes by its name, a record needs all its primitives, and a `ZonedDateTime` has its zone. A `Date` must be an instant, and `Calendar` and the JDK's
  classes that have no form in JSON are refused. Headers may take 32 KiB, and many large requests at once get 429.

## 0.2.0

This release fixes [bugs that lost data, answered wrongly or hung](fixed-by-release.md#020).

**Upgrade the cluster**

- Stop every process of the cluster and its clients, and then start them on this release. The wire version is 4, so a rolling
  restart is refused. Stored data and backups open as they are, but earlier releases cannot open the data again afterwards.
- Rename no shared class in the same step: nodes begin to list their classes with this release.
- Weft runs only on JDK 25; later feature releases are refused.
- Nodes and clients no longer call `finalize()`. If a library depends on it, see [JVM options](../docs/commands.md#jvm-options). Give your own
  JVM `--finalization=disabled` if it is a client and uses Shenandoah.
- `--app` refuses a Spring Boot jar whose classes are nested, and an application with no classes. Give the plain jars.
- A process closes its data and log folders to other users, so its user must own them. The file of `console --key` must be private.
- No proxy or tunnel may stand between two processes on loopback.
- `weft machine` and `cluster up` refuse more nodes than get 64 MB of heap each.
- Install the new `deploy/weft.service`, which never gives up restarting. If you have edited `conf/`, make the edits again in the new files.
- For a dispatchers' token, or certificates that strict verifiers accept, run [`weft rekey`](../docs/deployment.md#replacing-the-keys).
- `weft restore` refuses a backup with objects of a shared class that the application lacks. If the class was removed and not
  renamed, add `--allow-missing-classes`.
- `weft_call_seconds` counts every call, not one in 32. Adjust queries that use its count.

**Upgrade your code**

Depend on `weft-api` 0.2.0. Each refusal below names its cause and its fix.

- A call without the monitor that changes a field which the monitor's holder has changed too now saves the whole object, with that
  holder's work so far. It is no longer merged, delayed or refused; see [the rule](../docs/state.md#writes-without-the-monitor). Where a
  hold must be all or nothing, make such calls `synchronized`, or give them fields of their own. `weft check-app` warns of such fields.
- What a holder's parallel streams, executor tasks and threads write in its object is saved at its release, and undone with it.
  Start a task after the release if its writes must stand alone. What [a worker does for other threads](../docs/state.md#when-a-call-fails) is left out.
- Only an object's own methods and tasks may change its state. A change through a static, a queue or a thread-local is refused, as is
  one to a value that two objects took from one static; see [escaped state](../docs/state.md#escaped-state). Make the change in a method of the
  object, or hand out a copy. If the write only fills a cache, make that field `transient`: names such as `cached…` no longer count.
- A transient field that a constructor works out, fills, configures or starts is refused. Move that work into the field's initialiser or
  an `@OnLoad` method.
- A field that is added to a saved class, and gets its value only from a constructor, is refused. Give it
  [a default](../docs/state.md#changing-a-class). `weft check-app` finds this case and the last.
- `readObject` and `readResolve` now run when a value is copied or loaded. Check that yours are safe to run there.
- A static initialiser may not call or lock a shared object, or use `Weft.start`, `join`, `exists`, `delete` or `keys`. Make the
  call when the value is first needed. `Weft.get` is allowed.
- A `static final` object that can change, and that its class compares with `==`, cannot be passed or saved. Make it an enum or a record.
- A static of a shared class no longer passes for a logger because its class is named `…Logger`. If yours can change, or is of a rare
  logging library, mark the field `@PerProcess`.
- An array of an object's state is refused to an asynchronous channel's `read` and to an image's `DataBuffer`. Fill an array of your own, and copy it.
- A Guava `ImmutableMap` that an earlier release saved may miss keys in lookups. Its entries are all there, so store
  `ImmutableMap.copyOf(new LinkedHashMap<>(old))` once.
- With the agent, `Weft.runInProcess()` copies and refuses as a cluster does, so a test that relied on plain objects may fail. Mend what it
  found, or run it without the agent. Compile its callers again, since the method now returns `TestSession`.
- The HTTP API refuses a number for a string or a time, and one outside its type's range. A time keeps its offset, and a `Year` or
  `Month` in a result is text.

## 0.1.0, second release

This release fixes [bugs that lost data, answered wrongly or hung](fixed-by-release.md#010-second-release).

**Upgrade**

- The wire version is 3, so stop every process of a cluster and its clients, and then start them on this release. A rolling
  restart from an earlier build is refused. Stored data opens as it is, but 0.1.0 cannot open it again afterwards.
- Nodes and clients need a JDK with the Shenandoah collector, such as Temurin. If `WEFT_OPTS` or `conf/` names another
  collector, take that out.
- A call without the monitor that changes a plain collection while the monitor's holder is changing it too is merged, waits
  for the release, or gets `RefusedError`; see [writes without the monitor](../docs/state.md#writes-without-the-monitor). So may one
  that goes on using a part after its `synchronized` block. Both used to risk losing their change. If a call is refused, make
  it `synchronized`, or use a concurrent collection.
- A saved anonymous class whose code is edited is refused if its method has another of the same supertype and fields. Put
  the code back, or use a named class.
- Locking a CGLIB proxy of a shared object is refused. Lock the object from `Weft.get`.
- Changing a value that two objects took from one static throws `RefusedError`, where their copies used to drift apart. Give
  each object a copy.

## 0.1.0

The first release.

- Shared objects (`@Shared`, `Weft.get`) and logical threads (`Weft.start`). `synchronized`, `wait`, `notify`, re-entry
  and interrupts work across machines.
- Each release of a monitor is saved on two of three disks. Failed threads are fenced, and their unreleased writes undone.
- Classes can change between versions; a change that would misread saved state is refused.
- Local clusters (`weft cluster`), clusters on many machines (`weft init`, `weft machine`), and clients in your own JVM.
- Adding and draining nodes, rolling restarts, backup and restore, all under load.
- Commands, an HTTP API, metrics and a web page that show and cancel threads.
- `weft check` injects faults and judges the guarantees; `weft bench` measures.

Every stored and wire format is at version 1; see [formats](../docs/formats.md).
