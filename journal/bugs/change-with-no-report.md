# A change with no report was lost beside a holder

Finds `state/01`, `review/01`, `state/07` and `state/09`, each found by a model's test.

**How it showed.** While any thread held the monitor, a call without it changed the state through a `TreeSet`'s view, a collector, an
interface of the application's that a JDK class implements, or a `pop` that looked like a caching getter. It returned, and the change was
never saved. A task's `countDown` or `release` was lost with no holder at all.

**Cause.** Beside a holder, a call saved only what the write barrier had reported. No report meant "a reader".

**Fix.** A report is no longer the only evidence. Before a watched call gets at a field's parts it takes a checksum of the field, and has
the holder watched. At its save, a field that differs from that checksum and from the last save is the call's, unless the holder has
reported a change in it since. An undoing compares too, so a holder's own unreported change goes with its hold.

The first plan was smaller: compare only the fields that the holder has not marked. It still loses the write when the holder has so much as
iterated over the same collection, which is the usual case. The checksum closes that. Getters that keep a view change a field's bytes, so
they now say so; without that, reading a Guava table would save its holder's work.

Strangers and tasks are in no frame that could compare, so the barrier was mended for them as well: views behind fields that are not
final, the containers that a collector's supplier gives, inherited methods, latches and semaphores. A getter's store into a transient field
is a cache only if it finds the field null.

**Left.** A change that the barrier cannot see is still lost if a stranger or a task makes it (`unseen-change-from-outside`), or if the
holder changes the same field during that very call and then fails. A stranger's reflective store into a final field is such a change. Bytes cannot say whose a change is; taking it for the call's would
make every reader save a busy holder's work.

**Test.** `UnseenChangesTest`: 12 ways, beside a holder that has done nothing to the field, read it or changed it; in a task; by a stranger; undone.

**Cost.** Beside a holder, a reader that does more than look stops the object twice and encodes the fields that it uses twice. The holder
logs its changes meanwhile.
