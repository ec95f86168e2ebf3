# Proving that classes are plain

## The problem

Users could not tell whether a known loss could touch their code. `check-app` had two advisory analyses, `ContestedFields` and `WritingTasks`, with 1,150 lines between them. Tried as
a new user would, they named one of five exposed shapes. And every object paid for the machinery of rare code. Both need an answer that may be relied on.

## The options

| option | why not, or why |
| --- | --- |
| Extend `ClosedCode`, which follows calls and has no notion of data | It cannot tell `new ArrayList<>(items).sort(…)` from `items.sort(…)`. Every report without the monitor would fail |
| Taint by type: any `List` outside the monitor may be state | The same |
| One points-to analysis of the whole class, with the state as real nodes | Precise, but it knows only states that today's code builds. A loaded state may be of any shape |
| Type the state's nodes by generic signatures | One unchecked cast breaks it |
| **An abstract run for each entry, with one node for the whole state** | Chosen. Only verified types narrow a node. Signatures merely suggest classes, and the codec checks each that comes |

For classes that are known only at run time, a closed world of all subclasses in the jars would fail for any application that has Guava: some `toString` in there always does something odd. A test of each class on its own
("is this class tame?") has to guess how it will be used. Making the whole proof again with the class added needs no second set of rules, and happens once for each class.

## Figures

On an AMD EPYC guest that was under other load, with JDK 25:

| | |
| --- | --- |
| The 459 shared classes of the cluster tests, with Guava among the jars | 9 s in one JVM, so 20 ms each; the largest took 185,000 steps of the 2,000,000 allowed. 173 are plain, though most were written to be odd |
| The example's 8 classes | all plain |
| `check-app --plain` on 10 classes, with the JVM's start | 1.1 s |
| Listed methods that `JdkMethodsTest` has called with success | over 2,000 |

## Wrong guesses

- **That immutable values need no node.** With strings as the empty set, `synchronized (flag ? this : "x")` was sure to hold the monitor.
- **That what is stored in the state is state for the whole call.** Then `var b = new Booking(); b.x = 1; synchronized (this) { list.add(b); }` fails. One bit, whether the call may have held the monitor yet, mends that.
- **That a method which is not private is an entry.** The example's `protected` helper counts on its caller's monitor. Such a method is now an entry only if the jars call it from outside, or a request for it comes.
- **That a shared call copies.** On a handle of the calling object it does not, so `Weft.get(Depot.class, ownKey).items().clear()` changes the state. Each such call is followed both ways.
- **That a stream runs where it is made.** One that is made under the monitor and used up after it must fail, so every later operation calls all the earlier functions again.
- **That an unused outer object is left out.** javac keeps `this$0` in a serializable class, and so in every `new LinkedHashMap<>() { … removeEldestEntry … }`.
- The test of the list found two errors in its first version: `HexFormat.formatHex` returns its `Appendable`, and `BigInteger.parallelMultiply` uses other threads.

## A blind trial

A model that had read only the manual's page wrote a freight service of 23 shared classes, of which 19 were plain. Three of the rest were the proof's fault: `Properties`, GZIP streams with `Gatherers`, and a list of strings that
was mapped from the state and then written to a file. The last showed that one pool for a whole stream is too coarse, so a mapped stream now shows only its function's results. With those, 22 are plain.

It then read the proof, and tried 67 classes on it. Sixteen were shown to be wrongly called plain, and three more by reading. Nearly all were faults of the JDK's list, and none of the abstract run:

| kind | example |
| --- | --- |
| A function of a type that the list did not know | Log4j's own `Supplier`; a lambda whose interface has a default `iterator` |
| "Every method of a value class" | `Charset.decode` moves its buffer; `TemporalAdjusters.ofDateAdjuster` keeps its lambda. Such a method must now take only values, text and arrays |
| Work that comes after the hold | `peek(statistics)`, `random.ints()`, SLF4J's `addArgument(supplier)` |
| A result or an element that was missed | `Matcher.appendTail` returns its argument; `toMap` merges with what a supplied map holds; `within` wraps an exception |
| Calls that no code of the class makes | the codec's `hashCode` of a key; `equals` of another map, which reorders this one |

Two more batches, of 63 and 55 classes, found three kinds more: `java.time`'s exceptions counted as values, and Log4j's `traceExit` and `Properties.setProperty` give back what they were given or had.

The generated classes had found none of these, since their steps came from the same head as the list.

## An audit of the list

A second reader went through every line, and tried about 100 small classes. Five uses were wrongly called plain, and are now refused: `Random.from` wraps its generator, `StringJoiner.merge` compacts its argument,
`BitSet.clone` trims the original, `MessageFormat.parse` makes dates inside its result, and the iterator of a `distinct` stream compares maps that are kept in order of use. The last batch, of 15, was clean.

These are not mended:

- `Iterator.next` and `ByteArrayOutputStream.write` are listed as changing nothing, and `Matcher.replaceAll` gives its function the matcher unseen. A class that uses them on its state without the monitor is called plain.
  That is sound only while the codec refuses iterators, streams and matchers.
- A block gives each method's name to all its types, which is how `Date.from` let `Random.from` in. A new JDK may add a method of a listed name, so read the list again with each.
- By reading, not tried: `Hashtable.hashCode`, reached through `Map`, negates its load factor while it runs.

## What it leaves

- A function that a caller passes is never plain, even a harmless predicate. The class that runs it cannot know that it borrows nothing.
- An object with a part whose class has been edited is not plain until it has been saved and loaded again, since the load runs initialisers that no call shows. With a carried field that is for good.
- The code behind loggers, meters and unknown static collections is trusted not to call the object back by a handle. Such a call would run in the object's frame, and could keep a part.
