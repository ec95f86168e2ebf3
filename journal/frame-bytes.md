# A frame as bytes

## The problem

Three things need a waiting frame that is not tied to its process: a frame that leaves with its call, an object that moves while frames
are in it, and a core that keeps frames in slots. Today `SavedLocals` is a list of untyped references, and a site is a position in one loaded class.
Three forms would be three encoders, and three proofs of when a frame may resume. So the form was agreed before any of them was built.

## The form

| field | bytes | meaning |
| --- | --- | --- |
| length | varint | of the rest, so that a member which cannot resume the frame can still keep it or pass it on |
| flags | 1 | bit 0: the frame needs its object, whose name and life follow the place. A frame that travels never does. Other bits are refused |
| place | 8 | the hash that is described below |
| its name | varint length, bytes | the class's stored name, the method and the path of calls. A reader that knows the place skips it. A link may later leave it out |
| object, life | only with bit 0 | the `Ref`, and the random number that a deletion removes |
| numbers | varint count, then zigzag varints | the primitives of all the frame's methods, outermost first, each as its raw bits |
| objects | the rest | one graph in the format of arguments, so that two locals which are one object stay one. Empty if there are none |

Several frames of a thread are written one after another, innermost first.

1. **A place names code, not a build.** It is a hash of the original bytecode of each method on the path, with constants resolved and without line numbers, of the
   call at which each waits, and of the types of the saved values. A member resumes a frame only if it computes the same hash from its own classes. A frame that leaves
   its object also runs helpers elsewhere, so it may ask for more, such as the same application.
2. **A member that cannot resume a frame says so, and changes nothing.** Nothing is guessed.
3. **The bytes hold no protocol state.** Chain, holds, voucher, deadline and interrupts are the thread's, and travel in its head. A waiter's order and deadline are its monitor's.
4. **One class writes and reads the form,** in `objects`. To `thread` a frame is opaque bytes. A slot can so hold the numbers in place, and copy them out with no decoding.
5. **Frames are never stored.** So the form is part of the wire's level, and needs no migration.

## Not chosen

| option | why |
| --- | --- |
| The application's digest as the only test | A deploy could then resume no frame at all |
| A graph for each method | A list that a method has passed to its helper would become two lists |
| Java serialisation of a continuation | It ties the form to one JDK build, and takes over a kilobyte |
