# kept-listener

Fixed. Tests: the differential programs in `Listeners`, `Borrowing.aKeptListenerThatRunsInItsKeeper`, and the woven scenario `Listening`.

`dock.listen(() -> mine.number = 7)`, where `mine` is a part of the caller's state, changed only the dock's copy when the dock ran it later. 0.4.0 did the same.
The listener made no call, so nothing compared its captured values.

The write barrier now refuses the store. [The design](../callbacks.md#kept-listeners) says why a first attempt, which compared the copies, was dropped.
[A limit](../../docs/known-issues/kept-listener.md) lists the copies that cannot be told from a listener's own data.

## What its own field holds

A model's test showed that `dock.listen(new Signer(booking)); dock.fire(); return booking.carrier` lost the listener's change, if `booking` was only in a local variable.
A field of an inner class counted as its own data unless it led into the sender's state.

`ReusedValues` now reads the class and those around it. A field is guarded if some code fills it from a variable that is read again later, also through a constructor, a setter or a private helper.
Guarding every field that a parameter fills would refuse `new Collector(new ArrayList<>())`, which the manual recommends, and a job that is handed over.

It follows a value into the JDK's read-only wrappers, as in `List.of(booking)`. It is still open for any other wrapper, and for a call's result.
To guard the elements of `new ArrayList<>(items)` would refuse the copy that the manual recommends.

The tests are `CallbackCopiesTest.norIsAKeptListenersChangeToWhatItsOwnFieldHolds`, `howeverThatFieldWasFilled` and `aKeptJobMayChangeWhatItsMakerHasHandedOver`. `alsoIfTheValueIsInsideAListThatMayChange` is marked.
The answer is for the class, so one such use guards that field in all its objects. The first sending of each class reads its nest's code, which was not timed.

## Inside any value

The list of wrappers is gone. `ReusedValues` follows a value through constructors, static calls, variables and whatever filled it. What went in is guarded, and the new list around it is not,
so the copy that the manual recommends still works. The tests are the marked one above, `orInsideAnyOtherValue` and `aListenerMayChangeItsOwnCopyOfAListButNotTheElements`.

**Still open** for the result of a method (`norIsAChangeLostToWhatItsMakerHasGotFromACall`). To follow its receiver would refuse `for (Steps s : all) listen(new Job(s))` and `new Signer(booking.copy())`.

**Why no rule is exact.** A handed-over job and a shared booking differ only in whether the sender reads the original later. That is known neither when it is sent nor when the copy changes, and no hook sees reads.
