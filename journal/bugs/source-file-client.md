# A client that was started from its source lost its field writes

**Find:** `source-file-client` (`embed/08`), by a model's test.

**How it showed.** Under `java Book.java`, `synchronized (dock) { dock.booked++; }` changed only the handle.

**Cause.** The launcher compiles another source file only when its class is loaded. So the weaver found no class file for `Dock`, and took its field for a plain one.

**Fix.** The use of a field that no class file declares gets a check at run time, which refuses a shared object. A shared class whose superclass has no class file is refused too. Its supertypes that have none yet are noted, so that they are woven for it when they come.
To load the missing class while weaving is no way out: the JVM does not show an agent the classes that its own transformer loads.

**Tests.** `PlainClientsTest.aClientThatStartsFromItsSourceFileSavesItsWritesOrIsRefused` and `aSharedClassIsRefusedIfItsSupertypeCannotBeWovenForIt`.

**Cost.** Such a program must be compiled first, or call methods. Code whose classes all have class files is woven as before.
