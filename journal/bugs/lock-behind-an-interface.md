# A lock behind the application's interface had many holders

A model's test found it: `frames/06`.

**How it showed.** A subclass of `ReentrantLock` was called through an interface of the application's. Hundreds of threads got it at once, and `unlock` threw after a hop.

**Cause.** A call was substituted by its static type alone. So the hold was not counted, and its Java thread went on to run other logical threads.

**Fix.** `SupertypeSites` tests the receiver of each call on an interface that has the signature of a substitute or of a semaphore's method. If it is of the JDK's type, a bridge calls it by that type, and so gets all the code that such a call has.

**Tests.** `Indirect.aLockBehindAnInterfaceHasOneHolder` and `aLockBehindAReferenceToAnInterfaceHasOneHolder`.

**Open.** A method handle that is looked up on the application's interface still gets no substitute.

**Cost.** One `instanceof` at such calls.
