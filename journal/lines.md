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

With 256 callers of one object on 3 nodes, all on 3 cores of a busy guest, one run each: 32,000 calls a second with no line, 36,200 with one that is off, and 33,700 with a counter.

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
