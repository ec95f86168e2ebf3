# A frame as bytes

## The problem

Three things need a waiting frame that is not tied to its process: a frame that leaves with its call, an object that moves while frames
are in it, and a core that keeps frames in slots. Today `SavedLocals` is a list of untyped references, and a site is a position in one loaded class.
Three forms would be three encoders, and three proofs of when a frame may resume. So the form was agreed before any of them was built.

## The form

| field | bytes | meaning |
| --- | --- | --- |
| flags | 1 | bit 0: the frame needs its object, whose name and life follow the place. A frame that travels never does. Other bits are refused |
| place | 8 | a hash of its name |
| its name | varint length, bytes | the class's stored name, the method, the path of calls, the *site* of each record of locals, and the lines that a stack shows. A reader that knows the place skips it |
| object, life | only with bit 0, which nothing sets yet | the `Ref`, and the random number that a deletion removes |
| numbers | zigzag varints | two for each site, outermost first, each as its raw bits |
| objects | the rest | two for each site, as one graph in the format of arguments, so that two locals which are one object stay one. Empty if all are null |

Whatever holds a frame writes its length. Several frames of a thread are written one after another, innermost first.

1. **A site names code, not a build.** It is a hash of the method, of the call at which it waits, of what the weaver has found there, and of the slots and types of the saved values.
   The woven method switches on it, and throws for one that it does not have. A frame that leaves its object also runs helpers elsewhere, so it asks for the same application and weaver besides.
   A frame that is to resume on another version needs the method's bytecode in that hash too.
2. **A member that cannot resume a frame says so, and changes nothing.** Nothing is guessed.
3. **The bytes hold no protocol state.** Chain, holds, voucher, deadline and interrupts are the thread's, and travel in its head. A waiter's order and deadline are its monitor's.
4. **One class writes and reads the form,** `FrameBytes`. To `thread` a frame is opaque bytes. A slot can so hold the numbers in place, and copy them out with no decoding.
5. **Frames are never stored.** So the form is part of the wire's level, and needs no migration.

## What building it changed

| agreed | built | why |
| --- | --- | --- |
| The frame begins with its length | its holder writes that | Frames in a row then share their whole beginning, and `Tail` leaves that out. A recursion names its method once |
| A reader computes the place's hash from its own classes | the woven method checks each site | That needs no table beside the code, and cannot be forgotten |
| The name has no lines | it has them | `weft stack` must show a frame on a node that has never loaded its class, under the loop's lock |
| The numbers have a count | the place gives it | |

## Not chosen

| option | why |
| --- | --- |
| The application's digest as the only test | A deploy could then resume no frame at all |
| A graph for each method | A list that a method has passed to its helper would become two lists |
| Java serialisation of a continuation | It ties the form to one JDK build, and takes over a kilobyte |
