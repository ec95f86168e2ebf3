# An idle object forgot a transient field that reflection had set

A model's test confirmed this suspicion from [core4/13](idle-object-forgets-transients.md).

- **How it showed.** A part's transient counter gave 1, 1 if it was raised by a `Field`, a `VarHandle`, an updater or a setter's handle. Reflection keeps an object
  among the idle ones, so it took 75 MB of other objects to push it out. A first try without them showed nothing.
- **Cause.** Only `getfield` and `putfield` noted the use of a part's transient field.
- **Fix.** The hook for reflection notes it too, and is now woven whatever the target's type. An accessor whose field is unknown, such as `Unsafe`, counts for any field.
- **Test.** `Saving.keepsABodyWhosePartsTransientFieldIsUsedByReflection`, seen failing. `dropsABodyWhoseReflectionChangesOnlySavedFields` guards the other side.
- **Cost.** Those objects stay in the heap. Each use of a `VarHandle` or an updater on a plain object looks up the frame. That was not measured.
