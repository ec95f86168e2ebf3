# A closed loader's jars stayed open

**Find:** a lead from a model's test, which counted about 180 open files after 300 loaders. 0.5.0 had no such scan.

**Cause.** The [scan of each `URLClassLoader`](nested-jar-default-method.md) opened its jars anew, and left them to the garbage collector.

**Fix.** The scan closes what it has opened. A jar that it has got through a `jar:` URL is in the cache of that URL's handler, which others use, so it is left open.

**Test.** `PlainClientsTest.aClosedLoadersJarIsClosed`.

**Cost.** None.
