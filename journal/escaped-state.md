# Escaped state

**Problem.** A frame saves the fields that it marks. A part of the state that a static or another thread holds can
change with no mark. The first release refused direct flows within one method and wrapped lambdas, which left helpers,
nested parts and task classes silently unsaved.

**Options**, weighed on paper and not measured:

- *Follow flows between methods in the weaver.* Virtual calls and containers make nearly everything a possible escape,
  so any call of Jackson would be refused.
- *A barrier on every write.* It costs all code, and cannot see into the JDK's collections.
- *Refuse all sharing that a heap walk finds.* That refuses `this.tariff = Tariffs.lookup(name)`, which is ordinary and
  harmless while nobody changes the tariff. The walk cannot tell it from a leak; only a later change can.
- *Only sweep.* It covers every route, but a call could return before its write is saved.

**Chosen.** Walk the heap from the statics that a call really used, and act on change rather than on sharing: save the
owner, and refuse only when no save could be right. Tasks save at their own releases. A sweep is the net under both,
and takes over the statics that are too large, and used too often, to walk in each call. A call that uses no mutable static pays two null checks.

**Cost.** 32,000 calls that each change a list, on three warm nodes and a loaded machine, one run: 515 ms plain, 521 ms
with a static counter, 680 ms with Jackson writing the list through a static mapper (about 130 ms of that is Jackson).

A first budget of 500,000 steps and 200,000 a second for each static cost a cold node 1 s of CPU over 3,000 calls that
used Spring, Caffeine, Guava and protobuf, so it was cut to 200,000 and 20,000.

**Large statics.** Leaving them to the sweep lost a change if the node crashed before the sweep had found the first escape.
A full walk at each method's first use missed a method that lets a part escape only sometimes. Waiting for a walk before
each return would add one to every call. So users of statics compare the bodies that are still to be searched, and the walk
comes as soon as the comparing has cost as much. 32,000 calls from 64 threads on 1,000 objects, three nodes on four shared
cores, two warm runs each:

| Each call changes a list and uses | Sweep alone | Comparing |
| --- | --- | --- |
| No static | 3.5, 3.9 s | 4.4, 3.9 s |
| A static map of 10,000 entries | 3.7, 3.8 s | 5.8, 5.9 s |
| One of 300,000 | 2.8, 4.1 s | 7.1, 4.2 s |
| One of 10,000, and calls another object under its monitor | 5.7, 5.1 s | 14.1, 11.3 s |

**Wrong at first.** A sweep saved every field that the monitor's holder had not marked. That saves an unreleased write
if two fields lead to one part, so a save that knows no field now stands back while there are such writes. And a change
after `Weft.delete` was refused, which failed a task that deletes its own object.

**Found on the way.** A field that was assigned and then released lost its mark, so a later change through a local
variable (`items = list; release; list.add(x)`) was not saved. Assigning a mutable type now marks it as reached too.
