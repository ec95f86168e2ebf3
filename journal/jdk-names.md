# One place for the JDK's private names

## The problem

Weft accepts every later update of JDK 25, but over two dozen files named its private parts. Some names were first looked up
during a fault, as when a dead thread's lock is freed. Others were only compared with a class's or a field's name, so their
loss would have raised no error at all.

## Options

| option | verdict |
| --- | --- |
| Initialise every class that uses a name, at the start | Not built. It misses names inside methods and names that are only compared. |
| Read the JDK's class files, without loading them | Not built. The check would be other code than the look-up, and the two could disagree. |
| Make every handle at the start | Not built. Most processes use few of them, and reflection answers the same question. |
| Enums of classes, fields and methods, which both the check and the users look up by reflection | Chosen. A constant cannot be left out of the check. |

There are 50 classes, 119 fields and 29 methods, and the list of classes that are saved field by field.

## What the check costs

Five starts each, in ms, on three cores of a busy machine. A node's figures come from the JVM's log of class initialisation, and include that logging.

| process | ms |
| --- | --- |
| a plain JVM, as under the agent | 22, 20, 21, 20, 24 |
| a node without the class cache | 22, 21, 18, 21, 17; and again 20, 22, 20, 27, 20 |
| a node with it | 27, 24, 21, 22, 21 |

The class cache was expected to make it nearly free, and did not. Why was not examined. Controllers, and tools that do not join, skip the check.

## What went wrong, or nearly

- The check must not load the two socket classes. A loaded class can only be patched by an agent, which makes every switch of a
  virtual thread dearer. So the patch checks those itself.
- A search by hand missed a regular expression in `Immutables`. `JdkNamesTest` found it on its first run.
- At first the agent let the error leave `premain`. The JVM then aborts, and the reason is one line in 24. It now prints the reason and exits.

## What stays outside

Patterns that only ask whether a stack frame is in a package, such as `sun.nio`, name nothing that could be looked up. The layout
of an object's header is no name either, and `IdentityHashes` tests it as it is initialised.
