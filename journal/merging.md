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
