# Copies that answer as the original does

**Problem.** A copy of the fields is not always the same value. Small programs with common libraries showed five kinds of
silently wrong answer: stored hash codes, serialisation hooks, transient fields that a constructor sets, added fields that a
constructor sets, and renamed shared classes.

## Hash codes

A library's table is copied as it lies, but an enum's hash differed in each process.

| Option | Outcome |
| --- | --- |
| Refuse tables with such keys | What we had. It recognised tables by their interfaces, and missed Vavr's, Eclipse's and any key with a `hash` field. |
| Rebuild tables with `writeObject` and `readObject` | Helps only classes that have them. A stand-in is a new object at each save, so undoing in place would be lost. |
| Weave a `hashCode` and a field into every class | Changes default `serialVersionUID`s, and misses `new Object()`, lambdas and `Class`. |
| Write the hash into the object's header | Chosen. The JDK's own code, such as a record's `hashCode`, sees it too. It ties us to HotSpot's header, which is checked at start. |

- *Only hashes that have been asked for* would cost nothing for most objects. But then a reader's `toString()` would change the
  state's bytes, and pass for a write. So a state has them all, at 5 bytes for each object without a `hashCode`.
- *All hashes in calls too* was dropped on paper: one argument that is passed 100,000 times and kept would give as many objects
  with one hash, and every save of their holder would be quadratic.
- A cached hash is written as zero, since it may depend on things that no copy can fix, as a protocol buffer's does on its descriptor.

**Wrong guesses.** We believed that tables with string keys were right. The first test with 37 keys found 22 in Guava's
`ImmutableMap`: its entries chain through a transient field of a class that has no `writeObject`. Eclipse's `UnifiedMap` threw
`ArrayIndexOutOfBoundsException`, since its marker for a chain has an `equals`, and so was not taken for a sentinel. Both need
colliding keys, which the earlier tests of three or four entries never had. A scan of those libraries, fastutil and Commons
Collections for dropped fields then found wrappers that keep their delegate in one; those are refused.

## Hooks and transient fields

Running `readResolve` on every copy would repeat what it does to a value, such as normalising it, at each load. So a complete
copy is replaced only by an instance that the hook gives twice. Where fields were left out, both hooks run as in Java.

Refusing every transient field that a constructor sets would refuse most exceptions of libraries, and the `transient` socket that
is meant to stay behind. So a stored argument passes, and so does a field that some method tests for null.

At first only calls such as `put` and `add` on the field counted as filling it. Of 17 ways to set up a transient field, tried across a
restart, seven then lost their contents silently: a store into its array or its field, a setter, a method that is given the field or the
whole object, and a `forEach`. Those are refused too. This still reads code and does not run it; comparing a trial load with the original
would be complete, but would start each pool and timer twice.

Repeating a constructor's `timer.schedule(...)` at each load was rejected: after a move the old timer still calls the object,
so it would tick twice as fast.

## Constants that can change

A poison pill with a field that is not final was copied, so its consumer never stopped. Naming it would hide a change to it, and
freezing it would break a tree's `NIL` node later and elsewhere. It is refused where it is copied, if its class compares it with `==`.

## Libraries' constants

We copied each of the 616 public constants of Guava, Vavr, Joda-Time, Commons Lang, Spring's core, Gson and Jackson. For 53, all declared in
interfaces, the search for a sentinel's field threw `NullPointerException`. With that mended 18 are refused: two thread pools, and 16 that hold a
`TimeZone` or are a `DateFormat`. Those two classes can change, and have replacements in `java.time`, so they stay refused.

## Singletons that have `equals`

`writeReplace` is followed only for a class that goes by identity, since for a collection it would copy all of it twice at each load.
That missed two cases. Joda-Time 2.1's chronologies override `equals` just to call Object's, so a copied `LocalDate` equalled no other;
such an `equals` now counts as none. And Guava's empty collections lost their identity: a constant that is empty, and that its own hooks
resolve to itself, is now written with its field's name. The hooks run once for the constant, not for each collection.

## Renamed classes

An object's shard follows from its class's name, so the node that makes the new object does not have the old one.

| Option | Outcome |
| --- | --- |
| A node refuses to start if its store has a class that it lacks | An old node could not restart in the middle of a roll, once new code had made objects. |
| Ask every shard at each class's first object | Work for every pair of nodes, and it fails while any shard is down. |
| Each node lists the classes that it has run with | Chosen. The shards are asked only after one class has gone and another has come. |

A node with an empty folder has no list, so at first a backup that was restored under renamed classes started afresh. `restore` now
asks a node about each class in the file before it writes. Telling the nodes' lists instead would have had to reach every node.
