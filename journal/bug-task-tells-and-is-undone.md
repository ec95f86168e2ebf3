# A holder's task tells the outside, and its write is then undone

**Find:** `recheck/24`, by a model's test; it is the rest of `state/08`. **It is open, and no fix has been tried yet.**

**How it showed.** A holder's task wrote a field, and then told of it by (1) a `Weft.start` that wrote another shared object, (2) a second task that wrote a file,
(3) `LogicalThread.interrupt`, (4) `Collections.addAll` on a static queue, or (5) `Weft.delete` of another object. The client saw each. When a node was killed under
the holder, the write was undone in all five. With a refused release, a static `StringBuffer`'s `append` and constructing another object showed it too.

**Cause, by reading.** For 1 and 2, `TaskGroup.Member.hasUntold` looks only at the teller's own frames, and a task that is still in its frame has not called `mayHaveWritten`
when it hands work on. For 3 and 5, interrupt and delete do not call `telling`. For 4 there is only a guess: a static method of the JDK that signals through its argument is no signal site.

**Proposed fix.** The find spells none out. Its cause suggests calling `mayHaveWritten` when a task hands work on, calling `telling` in interrupt and delete, and making such
static methods signal sites.

**Test.** `TellingTasksTest.aWriteStaysIfItsTaskTellsByADetour` is expected to fail. It tries the five ways, and undoes each hold by a refusal.
