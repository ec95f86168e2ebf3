# Exceptions without a walk of the stack

**Problem.** A cancelled plan's exception comes back through 6 to 9 frames, and each caller adds its own lines to the trace. It found them by making a throwable.
That walk reads cold metadata for about 30 methods, and took about 16 µs a hop. With the hashing of its result, exceptions cost 22 µs for each plan, though only a tenth are cancelled.
A node's kill made one such walk for each of about 110,000 failed segments.

**Options.**

| option | outcome |
| --- | --- |
| Pass the bytes on, and name the frames at the end | A handler on a node would see a trace with gaps, and the frames between two calls are known only on their node. |
| Add lines in woven handlers while the stack unwinds | A handler halfway would lack the lines below it, and the JDK's frames have no such handlers. |
| Key the trace by the calling method and the called one | One method may reach the same call by two lines, or through a helper. |
| Hand a hash of the call sites forward, and walk once for each hash | Chosen (`FramePath`, `PathSites`). |

A path is offered together with a hash of its callee, and the callee takes it at once. So a lambda, an interface, an overridable method or another class's code in between loses it,
and that call is walked as before. A client's outermost call has no frame, and is walked too. Only methods that call other shared objects get any code: two stores for each such call.

One bit of the path says whether any method on it has a handler, besides that of a `synchronized` block. If no frame of a visiting segment has one, nobody can see its
`ThreadFailedError`, which then gets no trace.

**Measured.** Traces and the writing of exceptions went from 14.2 and 16.6 µs a plan to 4.0 and 4.9, in [two pairs of profiles](direct-codec.md). That includes the new codec's share.
The walk alone was 7.5. The gain after a kill was not measured.
