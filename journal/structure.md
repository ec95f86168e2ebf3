# The layers of the thread runtime

**Problem.** `thread` was one package of 82 classes and 13,300 lines. Nearly all reached each other through one class that held
every part, so none could be read or tested alone. The class for a thread on one member had over 40 fields, which every protocol
assigned. An independent reading could not decode names such as `Casualties`, `Vigil`, `Stain` and `Obituaries`.

## Options

| option | verdict |
| --- | --- |
| Move the files, and make public what the compiler asks for | Tried as a dry run. About a hundred fields were then assigned from other packages, and the cycles stayed |
| One interface for each pair of parts | Not built. Once the parts were ordered, only about fifteen calls went upward |
| **Order the parts, pass each its collaborators, and list the upward calls in one place** | Chosen: `Wiring` and `Upcalls` |
| Let each protocol attach its own data to a segment, by key | Not built. It costs an array and a cast on every call. Rare data is in the protocol's own map instead |
| Split the segment by inheritance, which allocates nothing | Not built then, for fear that it would leave every field in reach. It was built [later](#cores-layers-and-lazy-parts) |
| **Split it into small objects with methods** | Chosen: `OpenCalls`, `MonitorUse`, `StackUse`, `AppLocks`, `InterruptLog` |

## What made it cheap

- **The class that reached everything became the bottom layer.** Most of its uses wanted only the loop, the view or `send`, so those lines
  did not change. It is now `LocalMember`, and the wiring is a new class that no part can name.
- **Most cycles were one call.** Nearly every protocol kills threads, and the killing needs nearly every protocol. `segment.kill` is an upcall.
  Two other cycles were methods in the wrong class, and became `Repairs` and `Failovers`.
- **The files moved last.** A script listed the references against the planned order, and another the assignments across planned packages. Both lists
  went to zero in small steps, beside other work in the same files. The move itself was then mechanical, by a tool on the compiler's tree API that
  widened only what was used.

## Cost

| change | cost | method |
| --- | --- | --- |
| The segment's parts | about 1% of the CPU, at most: the segment's methods went from 753 to 938 samples of about 17,000 | two profiles that differ by other changes too; it was not measured alone |
| The move, which turned reads across packages into getters | `plan`: 0.759 before and 0.751 after. `peak`: 1.083 and 1.117, with single pairs from 9% less to 4% more | CPU seconds for 1,000 plans; medians of three pairs, each pair at once on the same 3 cores of a busy machine; 3 nodes, 1,000 plans/s |

## What went wrong

- The first split gave each segment five new objects. A plan makes eight segments, and `peak` parks 240,000. The two parts that most threads never use are
  now one shared empty instance until they are needed.
- A script that rewrites by pattern drops what was added to a method since it was written. It lost a scheduler hint and a change to the stack check,
  and both compiled. Reading the diff of the same files since the script's base found them before they were merged.
- A field changed from a nullable link to a final container. A test that waited for it to be null still compiled, and hung.

## What reviews can check by machine

Scans of the bytecode for unused methods, fields, parameters and messages found little to delete, and the search for duplicated blocks found
none. Reading found the copies that matter, since each was written differently: of six ways to write a file durably, two forgot the folder.
Two of a review's finds became tests.

| find | test |
| --- | --- |
| A field that was written and never read marked a wait that a change had dropped: a retry's `interrupt()` returned too soon | `ArchitectureTest` fails on such a field |
| The weaver knows the JDK's readers by name, and took `getThenReset` for one, so a failover could lose its change | `JdkEffectsTest` calls every supposed reader on samples of what state can hold, and compares the saved forms. It also found `Iterator.forEachRemaining`, and `accept` on summary statistics that are typed as consumers. A plain barrier on that call would refuse the callers of lambdas in the state, so its hook looks at the receiver's class |

## Cores, layers and lazy parts

**Problem.** `ThreadSegment`, `Frame` and `ResidentObject` had grown to 860, 872 and 719 lines. Work on saves, calls, deadlines and undoing met in those files, and every
call carried the fields of features that it did not use. They now have about 200, 210 and 245 lines. [Threads](../docs/internals/threads.md#the-state-of-a-call) lists the rest.

| option | verdict |
| --- | --- |
| An object for every concern | Not built. It would add 14 objects to a call that makes a segment, a frame and a resident object |
| One lazy object for all that is rare | Not built. It saves a few references, but all rare features meet in one file again |
| Static functions in several files, over fields of the core | `Activity` was that. Each new field still changes the core, and none is private |
| **Sealed superclasses for what every call needs, and a lazy object for each rare concern** | Chosen. The order of the layers means little, and a layer reaches the core by a cast |
| Make each lazy part under the loop lock | Kept where all writers hold it anyway. Hooks write a frame's parts without it, so those are set by a compare-and-set |

**Wrong guess: that making a body is rare.** A small, cold object leaves the heap after each call. The plans below make 7.0 resident objects for 8.3 frames, so
the maker had to stay in a layer. Only the threads that arrive meanwhile are in a lazy part.

The figures are differences of class histograms that include garbage, summed over three nodes, around 20,000 Kestrel plans after 60,000 to warm up. The nodes
used the serial collector, with a young generation that needed no collection meanwhile. Each plan has six facilities and a callback, and a tenth wait for a quote.

| | before (9bc51d69) | after (8b113c44) |
| --- | --- | --- |
| bytes of a `Frame` | 224 | 168 |
| of a `ResidentObject` | 224 | 200, and 32 more once it is kept while idle |
| of a `ThreadSegment` with the parts that it always has | 448 in 8 objects | 416 in 7 |
| all such state, for a plan | 5,405 bytes in 53.4 objects | 4,686 in 50.6 |
| lazy parts of frames, for a plan | | 0 |
| bytes of parked stacks, for a plan, in four runs | 10,200 to 10,900 | 11,800 to 12,000 |
| all bytes, for a plan, in those runs | 52,091, 53,215, 49,085, 51,209 | 53,771, 53,915, 49,567, 52,032 |

**The total rose by 1 to 3%,** since the stack chunks grew by more than the state shrank. Their number did not change. The last two runs warmed up with 600,000 and 140,000 plans, so it is not
only cold code. The compiled frames of ten methods on a parked stack showed no consistent difference, and the cause is not known. CPU time was not measured.

The simulation gave the same totals for 600 seeds (19,790,001 events), and the same traces for five.

## What is still awkward

- The classes on the call path have six to eight collaborators, not two or three. A call does touch that many protocols. Grouping them would only add
  a class that reaches others, and each method under a call adds to every parked stack.
- `ThreadRuntime` finds the parts of a segment's incarnation by casting its `Upcalls` to `Wiring`. Old threads must unwind against their old parts, and a
  second reference would be in every segment. The cast gives only `CallParts` or `ThreadParts`. A facade with a method for each use would be narrower,
  but would add a method to every parked stack.
- `ThreadSegment`, `ResidentObject` and `Frame` refer to each other, so they share a package. A frame's marks are public fields, since woven code sets them.
  Its `paused`, `log` and `unsaved` cannot be one state field: its thread pauses without the lock while a saver changes the other two.
- In `api`, the package `dev.weft` and its `spi` name each other: the static methods of `Weft` call a backend whose methods return the API's types.
  Breaking that would move public names.
- Two rules say which classes are the application's own: `Homes` for tasks, and `Hierarchy.isBesideShared` for constants and `check-app`.
