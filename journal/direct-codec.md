# A generated codec for each class

**Problem.** Loading, saving, arguments and results took 42 µs of a `peak` plan, against a budget of 15. The short cut, `FlatClass`, took only one object
of numbers and arrays. One small map sent a whole state through the general walk, with its nodes, bit sets, scoped values and rounds of settling.
Most users' classes have a list or a map, so they never had the short cut at all.

**Options.**

| option | outcome |
| --- | --- |
| Generate a whole graph's code, with its lists and maps inlined | Not built. Every node would compile each collection's logic again for each class, and that logic would exist twice. |
| Tune the general walk | [Tried before](serialisation.md#the-cost-of-small-values), for a seventh of the time. |
| Recurse, with one `Shape` for each type. Generate only the row of a class's fields, and leave all other types to their own codecs | Chosen. A generated method is one call for each field. |

The recursion stops at 12 levels, and at whatever may run the application's code: hooks, initialisers, callbacks, sorted collections, keys that are not plain,
and edited classes. It then starts again in the general walk, which also words every error. After that it skips the next 64 graphs that begin with the same class, which bounds the waste.

Since a load by this way runs none of the application's code, `Bodies` also skips the write barrier's counters, the deferred orders and the scoped values.

`DirectCodecTest` compares it with the general walk on 3,000 seeded calls, 3,000 states and 5,000 damaged inputs.
