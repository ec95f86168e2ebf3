# The lock of a lazy proxy excluded nobody

**Find:** `lazy-proxys-lock`, by a model's test.

**How it showed.** A proxy had only the JDK's interfaces, and called `Weft.get` at each use. A read and a write under its lock lost another thread's increment.

**Cause.** When the lock is taken, nothing shows whom such a proxy stands for. To refuse every proxy with a JDK interface that some shared class has would refuse the libraries' own.

**Fix.** The thread notes the proxies that it has locked. Under such a lock, a call on a shared object that has one of the proxy's interfaces is refused, unless the thread holds that object's monitor too.

**Tests.** `LazyProxyTest`. Its handler now passes an exception on as it is, as a framework's does. It had wrapped the refusal in one of reflection's.

**Cost.** One load of a flag in each call, and a thread-local's look-up once any proxy has been locked.
