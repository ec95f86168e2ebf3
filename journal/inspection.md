# Looking into a running cluster

## Tools are not members

The first plan was for each command to join as a client and ask on a lane of the links. It was dropped before it was
built, because of what membership does: a member that gets no answer complains after 2 s, and the controllers then evict
one end, so looking at a sick node could evict it. Each run would also change every member's view twice.

A tool instead asks the controllers for the members, and opens an authenticated connection to each member's own port.
The first frame tells it from a link. The console joins only when it gets its first call.

## No false deadlocks

Two rounds of answers that show the same edges prove nothing, since a thread may have left a queue and come back.
So an edge carries the time at which its stay began, and the holder needs no such mark, because queues are first come,
first served. `Deadlocks` has the argument. It costs one clock read for each contended entry.

## Stacks

Nothing is recorded for them in advance. Each member takes the Java stack of its part of the thread, and cuts it at
its calls; the tool follows the calls from the origin.

- Taking a runnable virtual thread's stack makes the JDK submit it to its scheduler again. Ours would have queued it twice,
  and the second carrier would have told the thread's gate that it was unmounted while it ran. Found by reading the JDK's
  source; a task now has a queued state.
- Following the calls failed for a killed thread that was stuck in library code: its origin had unwound, so no call led
  to the stuck part. A dead thread's parts are now sought on every member.

## Thread IDs in logs

An MDC entry would cost each call, and reach only loggers that have one. Naming the Java thread works with any logger.
The name is set when the thread first reaches outside its object, which logging must do, so other calls allocate nothing.

## Retries over HTTP

The claim of an idempotency key is a shared object, so it has the durability of any other. Its class is the runtime's, and
the application's loader weaves it. It first returned a record, which the value codec refused as it does all of the
runtime's classes; it returns a list of strings. A call whose console died is reported as failed and never run again,
because nothing says how far it got.

## Cost

All on a machine with a load average of 50 to 70 on 20 vCPUs.

The page first listed threads, locks and deadlocks every 2 s. At `peak` that took 2.6% of a node's CPU, against 0.2% for
the counters, so it now does so every 8 s.

`weft stack` takes 32 ms through a running console and over 1 s as a command, which loads 4,700 classes.

| tried for the command | wall time |
| --- | --- |
| as it was | 1.1 to 1.6 s |
| a dynamic class-data archive | 1.2 to 1.3 s |
| an ahead-of-time cache | 0.9 to 1.1 s; not taken, since making it took 7 s and a running cluster |
| ten times higher compile thresholds, in alternating runs | 1.3 s against 1.6 s; taken, as compiling was over a third of the CPU |

Netty and the cryptography also load on other threads while the arguments are parsed. That machine had no idle core to show a gain.
