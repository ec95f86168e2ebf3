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

**Measured.** Profiles of `peak` on 3 nodes at 2,500 plans/s, old and new in turn: one pair on 4 cores, and one on 3. The figures are µs a plan.

| | before | after |
| --- | --- | --- |
| loading | 10.3, 12.2 | 5.7, 6.2 |
| saving | 10.1, 10.3 | 10.7, 12.3 |
| arguments and results, with the reading of exceptions | 12.6, 12.4 | 10.4, 11.7 |
| the compilers, once warm | 8.9, 10.7 | 9.7, 9.9 |

`CodecBenchmark`, in two pairs of runs, in µs. An account has a list of so many records, and a map of as many numbers.

| | before | after |
| --- | --- | --- |
| save a counter with two arrays | 0.11, 0.12 | 0.14, 0.17 |
| load it | 0.09, 0.10 | 0.14, 0.21 |
| write an account of 3 | 0.92, 0.95 | 0.66, 0.72 |
| save it; a run's first large graph is erratic in both | 1.3, 1.1 | 4.8, 0.79 |
| load it | 1.3, 1.5 | 0.77, 0.84 |
| write an account of 2,000 | 380, 429 | 317, 355 |
| load it | 455, 515 | 323, 374 |
| read a call that needs the general walk | 1.7, 2.0 | 1.8, 4.1 |
| the optimising compiler, in seconds for the whole run | 3.6, 3.9 | 5.2, 4.8 |

**The budget was missed, and the guess behind it was wrong.** Generated code is no quicker than the old table for the few classes that the table took. It is slower, since that needed no numbering
of objects or types. The gain comes only from the graphs that no longer need the walk. No method of the codec now has over 2 µs of a plan.

## Stages around a call

`Dispatch` and `Invoker` were split at the same time, so that encoding and checks are compiled apart from the frames that park. That was not timed alone. In those profiles freezing and thawing went from
30.3 and 31.1 µs to 27.9 and 29.8, while the rest of `objects` and the application went from 15.1 and 16.9 to 18.5 and 18.6. So it gained nothing that they can show.
