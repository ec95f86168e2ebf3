# A client that was started as a module lacked `java.sql`

**Find:** `polyglot/07`, by a model's test.

**How it showed.** Under `java -m`, the first use of a shared object threw `NoClassDefFoundError: java/sql/Time`.

**Cause.** Such a JVM resolves only the modules that the application requires, and the codec names types of `java.sql`.

**Fix.** The agent loads that module, in the way that the JVM loads `java.instrument` for a late agent. To leave those types out would have failed later, at the first result with a `Timestamp` in it.
It also opens the application's modules to the runtime, which makes handles and reads fields by reflection.

**Tests.** `LaunchesTest.asAnAutomaticModule` and `asAModuleThatOpensNothing`.
