# Locking an interface proxy excluded nobody (interface-proxy)

A model's test found it, with the subclass proxies that were refused first.

- **How it showed.** `synchronized (bean)` on a JDK proxy for a shared object locked only that proxy, in its own JVM.
- **Cause.** Such a proxy is no instance of the shared class, so nothing marked it.
- **Fix.** Locking a proxy is refused if a shared class implements one of its interfaces. For an interface of the JDK, such as `AutoCloseable`, its handler must also lead to such an object.
- **Test.** `PrivateLocksTest.lockingAnInterfaceProxyOfASharedObjectIsRefused`. Its first half failed before, as a known bug.
- **Cost.** A proxy for a plain object is refused too if it has an interface of the application that a shared class implements. Locking a proxy with such an interface of the JDK walks what its handler leads to.
- **Wrong guess.** Following the handler alone misses one that calls `Weft.get` when it is called. Such a proxy is still missed if its only interfaces are the JDK's.
