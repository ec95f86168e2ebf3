# Serialisation: our own codec

**Problem.** Any ordinary object graph must travel and be saved with no registration, on small virtual-thread stacks, and
must come back behaving the same or be refused. Stored state must open under changed classes.

**Tried.** One run each on JDK 25, with reference tracking on and registration off. Fory 1.7.8 was in compatible mode
with its depth limit raised to 2,000,000; Kryo 5.7.1 used `CompatibleFieldSerializer`. Neither had custom serialisers.

| | Fory | Kryo |
| --- | --- | --- |
| Chain of 1,000 on a virtual thread | works | works |
| Chains of 10,000 and 1,000,000 | `StackOverflowError` | `NoClassDefFoundError` for `StringBuffer`, presumably from an overflow |
| Access-ordered `LinkedHashMap` | silently insertion-ordered | silently insertion-ordered |
| Order of a pre-sized `HashMap` | silently changed | silently changed |
| `unmodifiableList` beside its list | works | `UnsupportedOperationException` |
| `subList` beside its list | works | `NullPointerException` |
| A `Socket` in a field | refused, field not in the message's first line | the same |
| `long` narrowed to `int`, value too large | refused, field named | refused, field named |
| First round trip | 836 ms, +70 MB resident | 397 ms, +17 MB |

Format stability across library versions was not tested.

**Decision.** Both recurse on depth, which no custom serialiser can fix, and a linked list of 10,000 is ordinary state. So
we wrote one. It costs about 5,000 lines. It is slower than the 100 ns round trip that Fory gave in the prototypes:
a save and a load take about 400 ns together on a
loaded machine, against an aim of 100 to 150 ns each, and the profile is flat.

**Blank first, records too.** Calling a record's canonical constructor needs its parts first, so cycles need placeholders,
and a constructor that scales or validates its input would change or refuse saved state. Setting the fields through the
JDK's trusted lookup avoids both. The price is one `--add-opens` and a dependence on JDK field names.

**Removed fields are carried.** Dropping them loses what new code wrote whenever old code saves in a rolling restart.
Refusing them breaks the promise that a field can be removed. Carrying needs a format that parses without classes.

**Constants keep their identity, but not by name alone.** A poison pill is compared with `==`, so its copy would silently
never end the consumer. A sentinel travels by name. For a constant with a value, such as a record or `new File("")`, that would let
an edit of `DEFAULT_RATE` change saved state, so it is written in full as well, and is the constant only while the two agree.
Reading it initialises its class, which for a client's main class could have effects on a node. So a class that is
neither shared nor the constant's own counts only if its code compares the field with `==`. Mutable constants stay copies:
a name could hide a change to one, and a lost write is worse than a documented copy.

**Anonymous classes are found by their code**, as lambdas are. Supertype, method and fields were the first check, and two
`Runnable`s in one method passed it after they were swapped. The lambdas' fingerprint was not enough either: it leaves out a
switch's keys, and javac keeps the meaning of an enum switch's keys in another class.

**Wrong guesses.**

- Copying transient fields only in classes with `writeObject` was not enough. On a real cluster, a Guava multimap that had
  been printed came back with a null inside its cached view. Inner collections now have theirs copied too.
- The check for a library's own hash table looked only at `Set` and `Map`. Guava's `ImmutableMultiset` is neither, and was
  copied with identity-hashed keys. It now covers any unsorted collection that serialises itself and holds an array.
- Carried values were first held strongly in a weak map. A removed back-pointer would have kept its owner alive for ever.

## The cost of small values

A `peak` plan writes and reads about 50 small graphs. They took 43 µs, and each allocated 250 to 850 bytes. `CodecBenchmark`, in
nanoseconds and allocated bytes; each column is one run on a loaded machine, so only large differences in time count:

| | At first | Writer, reader and stack reused; fields by offset | With `FlatClass` |
| --- | --- | --- | --- |
| Save a counter and two arrays (297 bytes) | 254, 832 | 345 against 403, 376 | 158, 336 |
| Load it | 264, 824 | 268 against 333, 312 | 126, 272 |
| Write a record of numbers and an array | 284, 448 | 354 against 420, 16 | 102, 0 |
| Read it | 303, 688 | 443 against 490, 136 | 120, 120 |
| Write an `int` result | 60, 264 | 81 against 75, 0 | 18, 0 |

The middle column ran beside the first version, under more load. Reuse took away the garbage but only a seventh of the time: the
profile stayed flat, with no method over 7%. Only bypassing the walk helped. `FlatClass` is a table for each class and not generated
code, which would have to be compiled again for every class in every process; that was not tried.

Keeping recent stack frames with their bytes took an exception of 20 frames from 1,112 allocated bytes to 528 when written, and from
4,632 to 312 when read. The times fell too, but the load differed too much between those two runs to say how far.

**What is left.** We expected growing buffers and second copies in the codec, since `wire` and `values` together were 11% of a node's
CPU under `peak` (3 nodes, 800 plans a second) and 30% of its allocation. But only about 4 of the 11 points were the codec, half of
them for exceptions and the one state that has a map. The rest was the buffers' primitives under messages and the log. A flat value is written with no
allocation but its final array, so the other bytes are the callers' to save.

- `Out.reserve` was a real call for every number, because the compiler had inlined `grow` into it and then found it too large.
  `grow` is now too long to inline. Its gain alone was not measured, since only a whole node shows the fault.
- Tables of recent flat classes took the reading of a record from 80, 82 and 118 ns to 66, 67 and 99 ns in alternating runs on a loaded
  machine. Saving and loading a flat state stayed level, within the noise.

## The packages

**Problem.** The codec had grown to 83 classes in one package, most of them in one cycle. Every type's codec took the writer or the
reader itself, and through it the registry, which held everything else.

| Cycle | How it was broken |
| --- | --- |
| Codecs and walks | A codec sees only `WriteContext`, `ReadContext` and `GraphNode`. The few that need class names get `AppClasses` when they are made. |
| The writer and the two incremental savers | The writer reports to a `WriteListener` and asks a `Numbering`. It no longer knows who they are. |
| Constants, which the writer asks about, and which write their own contents | The writer asks a `ConstantFinder`. The constants use a second `GraphCodec` that knows only sentinels, and add their readers to the registry. |
| A class's codec and its `FlatClass` | The short cut keeps its own table. |

An interface for the registry was rejected: filling the one concrete class from above does as well. The old and the new code, in one JVM, gave
the same bytes for 5,000 random graphs and 234 other samples, as calls and as states.

**A wrong guess** was that a move of classes cannot change behaviour. The weaver knew the runtime by exact package names, and the write barrier
knew the codec's frames by one class's package. No test failed for the second; `aSaveMayHashAConstantThatKeepsItsHash` now covers it.

## A read by offset crashes the compiler

An outside check lost nine JVMs in 14 minutes with no fault injected, all in the optimising compiler, while it compiled the reading of a `List.of`. That code builds one of
three kinds of list, and copies its fields by offset into an object that already exists. The compiler tries to do without the short-lived list, and dereferences null on a load whose offset is not
constant (JDK-8379129). None of our own loads returned immutable lists of several sizes often enough to compile that method.

A loop of 100,000 such calls crashed its client in 4 runs of 5. Weft's processes now run with `-XX:-ReduceAllocationMerges`, since the same optimisation can also make wrong
code (JDK-8385993). An embedded client does not get our options, so `ShallowCopier` also makes its source escape. With that alone, none of 8 runs crashed.
