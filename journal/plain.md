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

## What it leaves

- A function that a caller passes is never plain, even a harmless predicate. The class that runs it cannot know that it borrows nothing.
- An object with a part whose class has been edited is not plain until it has been saved and loaded again, since the load runs initialisers that no call shows. With a carried field that is for good.
- The code behind loggers, meters and unknown static collections is trusted not to call the object back by a handle. Such a call would run in the object's frame, and could keep a part.
