# A failed call's parallel stream overwrites a later write

Found by reading the code.

**How it shows.** A call runs a parallel stream, and its thread fails. The caller gets the error and writes, which is acknowledged. A worker then overwrites that: by a call to another object,
by a function that was attached before the stream turned parallel, or by the JDK's own store in `Arrays.parallelSetAll`. The tests showed that a failed holder's stream did all three too.

**Cause.** Only a function's wrapper tied a worker to the call, and only for frames in the call's object. Everywhere else the worker was a living thread.

**Fixed.** The JDK's pieces carry the tie, and a worker that uses another object shares the call's death and voucher. [The options](../failed-calls.md#a-failed-calls-parallel-stream) are in the design's note.
`FailedStreamsTest` and `BoundWorkersTest` test it.

**Earlier promises outlasted the call.** A member keeps the latest promise that it has heard. A worker could have one from before it was bound: in a segment that held a monitor, or by a late
`Covered` or `Vouched`. Its head now carries a number for each binding. A member that sees a new one drops the voucher, takes no blanket for it, and ignores answers to earlier questions.
To make the worker wait until its call's voucher had overtaken its own would have been simpler, but could hold a pool's thread for a second at each piece.
