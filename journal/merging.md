# Merging a write made without the monitor

**Problem.** Such a write must be saved when its call returns, and must not take the holder's unreleased writes along.
Both threads change the same live objects, often the same list, and nothing sees into the JDK's collections.

**Options.**

- *Save whole fields.* Right only while the two threads keep to different fields. It is still the fallback.
- *Wait for the holder.* The holder may be waiting for this very call, as for a cancel flag.
- *Line up three copies by their contents:* the saved state, and the state before and after the call. This was built
  first. It had to guess which copy was which object, and guessed wrongly with cycles and shared lists.
- *Go by identity.* Chosen. A body remembers which live object each saved one is. The merged state is written from the
  live graph, each object with its saved contents plus what the call changed in it, so sharing needs no special case.

A call beside unreleased writes pays for a note of the whole state. One that changes something also pays for several
passes over the saved state. A release pays only for keeping the list of objects that its writer has made anyway.

**Wrong guesses.**

- *That comparing finds every write.* One that repeats the holder's changes nothing, and was undone with the holder. Woven
  stores report their place. A hook on every store was rejected, unmeasured, since it would put a call into each tight loop.
- *That an object which was never saved can be left out.* Holder and call both ran `computeIfAbsent(key, …).add(x)`, and
  the call's element went with the holder's new list. A change to such an object waits for the release.
- *That the later of two writes can always stand.* In a ring, the call's index counted the holder's element, which was left
  out. That pattern waits too. A plain counter still keeps an undone holder's step, since nothing tells it from a blind write.
- *That the holder's changes stay under the fields that it used.* A call moved a changed object to another field, where
  the undoing did not look. `RandomOverlapTest` found it at seed 471, and at seed 5292 the same for a link that a call had cut.
- *That a blocked call has nothing unsaved.* One that queued to save a change made through an old local variable was
  spared by an undoing, which erased the change. `BusyOverlapTest` lost an acknowledged write that way.
- *That reflection may mark every field.* A field updater then saved all of the holder's writes.
- *That a note may lack what cannot be written.* While a holder had an unsavable value in the state, the note covered only
  saved objects. A call added to a queue that the holder had made, found no change, and was acknowledged.
  `BusyOverlapTest` lost a write that way, after many runs that had passed.
- *That an unchanged field has no unsaved change.* A call added to a queue, and the holder took the element out before the
  call saved. The queue equalled its saved self, and the element went with the holder's undoing. `BusyTakersTest` lost
  dozens of 4,000 writes in one round. No earlier test had let anyone take anything out.
- *That a blocking call has made its change before it blocks.* `offer` with a timeout adds after the frame's save, and the
  holder can take the element before the frame runs again. `BusyTakersTest` lost one write that way, in one of three runs on
  two cores. So did a helper method that called another object and then added.
- *That an atomic is one more place where the later value can stand.* A push onto a stack in an `AtomicReference` saved the
  holder's emptying of it, and an outside check lost 411 acknowledged pushes in 25 s. Such an update waits for the release.
  If the holder stays for over a second, the loss remains.
- *That queues grow only at the end.* A push on a deque passed for a reordering, so after a second it saved the holder's pop.
  A deque is lined up from its other end too.
- *That a blocking call can change only a field's own queue.* A `put` into a queue in a plain map came between the frame's
  save and its next note, and was never saved.

## One record of what is unsaved

Four flags each closed one window in which an undoing erased a change without failing its thread. They are one rule: a frame
keeps the set of fields that it may have changed and has not saved, with the number of the last save that had begun. Any
later save of the whole state empties the set, and an undoing of a field in it fails the thread. Leaving a paused frame's
save to the next holder is then only a saving of work. If that holder cannot save, nothing is lost.

## Whose change is it?

A call keeps `order` from a `synchronized` block, and the next holder changes `orders` while the call still runs. If that
holder stays for over a second, the call must go on or be refused, and comparing cannot tell whether it changed `order`.
None of these was timed.

| option | why not |
| --- | --- |
| Go on | It was the first choice, and loses the write if the holder is undone |
| Refuse | The next holder starts just as a block ends, and holds of seconds are ordinary, so correct programs would fail often |
| Refuse if the method passes on any value from the state | Still refuses `order.describe()`, and every computation on a snapshot |
| Let the two threads take turns, with a merge at each change of turn | A pass over the state for each time slice, and a thread in library code cannot be stopped |
| Report every store in all code | A call in every loop, and nothing sees into the JDK's collections |

Chosen: the weaver finds the values that a shared class's method passes on, and the frame keeps those that it picks up
after a save. The call is refused only if one leads to an object that differs from its saved self. That still refuses a
call that only reads a final field of an object which the holder has changed, or of one with a link back to it. Past 100,000
values the frame stops keeping them, and counts as having used all. A first list, which dropped repeats only among its last
eight, was full after a double loop over 71 orders.
