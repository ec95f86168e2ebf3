# A plug-in whose loader was made by reflection was not woven

**Find:** `unwoven-plug-in`, by a model's test.

**How it showed.** A node's code made a `URLClassLoader` from a class name in a setting. The plug-in's write to a shared object's field vanished.

**Cause.** Weft's own processes start their agent only when woven code is about to make a loader. No instruction named one here.

**Fix.** To use a loader takes a cast, or more reflection. So the result of a cast to one of the JDK's loaders, or of a reflective call, starts the agent if it is a loader that Weft does not know.
To start the agent always would make each switch of a virtual thread dearer.

**Test.** `NamedLoaderTest`.

**Cost.** One type check after each call of a `Method`, a `Constructor` or a `MethodHandle` that returns an object.
