# An inner subclass of a JDK collection changed a copy

**How it showed.** A shared class passed `new ArrayList<>() { public boolean add(String id) { return mine.add(id); } }`, and the additions to `mine` vanished. With `AbstractCollection` they arrived.

**Cause.** No class with a JDK superclass that has its own codec counted as an inner object.

**Fix.** Such a class is one if it has a method, and a field that may lead to something changeable (`Classes.addsCodeAndData`). A change to its own elements is then refused, since it cannot be filled in place.

**Not chosen.** To count them all would refuse a callee that adds to a list in double braces, or to an LRU map.

**Tests.** The differential suite's `JdkSubclassCallbacks`.
