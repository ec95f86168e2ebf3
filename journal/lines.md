# Log lines that do not slow their object

## The problem

No log line may show a release that a crash could lose. That was kept by *exposing* the object at its first outside step, for good: from then on each thread waited for the last one's save. A `LOG.fine(…)` that was off
took a hot object from 65,000 calls a second to 709. Each save woke every waiter, and all but one waited again, so under 5,000 arrivals a second it served 73.

## The changes

| change | mends |
| --- | --- |
| Ask the logger for its level, as no logical thread | a line that is off |
| Put a line or a count off, in an outbox | one that is on |
| A plain object is exposed only while an exposed frame runs in it | every other outside step, if it is rare |
| A static initialiser waits for the saves, and exposes nothing | the first use of a helper class with a logger |
| Waiters take turns | the collapse of an object that must stay exposed |

## Figures

Calls a second of one plain object, from 256 callers. Three nodes, their controllers and the client shared 3 cores of a busy guest. Each figure is one run of 2 or 3 s, so only the ratios count. The line goes through
`java.util.logging`'s formatter to `/dev/null`.

| each call | first run | later runs |
| --- | --- | --- |
| only books | 33,900 | 50,100; 48,100 |
| has a line that is off | 38,600 | |
| has a line that is on | 19,700 | 40,700 |
| only books, and its caller logs that line | 26,500 | 59,200 |
| adds to a static `LongAdder` | 39,000 | 87,700 |
| only books, after one call has assigned a static | 43,000 | 56,800 |
| assigns a static in one call of 1,000 | 40,900 | 45,400 |
| has a line that is on, in a class that is not plain | 21,500 | |
| only books after one call has assigned a static, in a class that is not plain | 900 | |

If every call assigns a static, the object takes one write for each save. There turns alone count:

| callers | 0.6.0 | now | if exposure ends between any two calls |
| --- | --- | --- | --- |
| 16 | 402 | 1,160 | 178 and 298 |
| 256 | 344 | 1,130 | 167 |
| 2,000 | 267 | 852 | 186 |

The last column was the first version. Whenever the exposure ended, the whole queue moved on to the monitor, and the next holder began it anew. So while there is a queue it now lasts for about three more calls.

## Options for the outbox

- **Each thread logs its own lines when it replies.** That keeps its thread-locals. But the lines of one monitor's holders must come in order, so the threads would take turns anyway. A thread that goes on to `wait` would hold its line back for hours.
  And Logback uses a thread-local, after which the frame could not unwind. So one other thread runs all lines.
- **A queue for each object.** A small idle object leaves the heap at once, and its queue would have to outlive it. One queue for the member is simpler. A line then also waits for the saves of earlier lines of other objects, which run side by side.
- **Every outside step waits for the whole outbox.** Then a lookup in a static table would wait for a disk whenever anybody logs. Only a line that is not put off, and a read of a library's meter, do so.
- **Let the head take its lines' tickets to other nodes.** A holder that logs and then calls another node now waits for one save with the monitor. Tickets would spare that, at the price of a new message and a new way to hang. Not built.

Loggers find the class and the line of a call on the stack, and `java.util.logging` prints them by default. A bridge method in the class would show the wrong method, and a hidden class shows no frame.
So each site that puts a line off gets a stand-in class of the same name, in a loader of its own.

## Wrong guesses

- That only the calls expose. Reading the logger's static did, and so did reading `Level.FINE`.
- That a logger in an instance field costs nothing. The codec saves it by name, and asked SLF4J's factory at each load and save. That is woven code with statics, so the load exposed the object.
- That a count may be put off with no more ado. The next holder may read the counter, and must see it. Waiting at each read of the counter's static was not enough: a trial read it through a map, and was one short in 2 of 600 calls.
- That waiting for the outbox is safe. `synchronized (System.out) { println(…); }` beside other printers hung the node's lines for good. So did `System.out.format("%s", depot)` with one thread, if `toString` logged: the JDK holds the stream meanwhile. Counting the locks of woven code cannot see that, so nothing is put off above code that has reached outside.
  Three threads could still deadlock through the one queue. So threads go on without their lines once the code of one has queued for a monitor for a second. A deadlock through a `Lock` is not seen.
- That a frame counts as exposed while it waits to be. Its own retry found no exposed frame, ended the exposure, and went outside with unsaved records. Three hundred seeds had passed, because the simulation's
  wrapper for the bank hid which objects were plain. A cluster test of counts found it, and the mutant `exposure-ends-early` now fails 22 seeds of 24.
