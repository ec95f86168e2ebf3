# A Scala 2 callback changed a copy of its own object's part

**Find:** `polyglot/01`, by a model's test.

**How it showed.** `dock.each(plan => seen += plan)` returned, and `seen` was empty. `Future { seen += x }` was refused.

**Cause.** Scala 2's lambda bodies are public and static. Only private ones got a prologue, so the body ran in the dock, and the accessor gave it a copy. No test had used Scala's own output.

**Fix.** Every static body that has captured its object, or an inner object of that, gets the prologue, whatever its flags and its class. `StaticLambdas` sends it as an inner object's method is sent,
so the shared class need not list it. Nodes of 0.5.0 cannot serve that request, so it is sent only at the second level. Until then such a body runs as it did.

**Not chosen.** To add the public bodies to the shared class's operations. That would have left [those in other classes](lambda-body-in-another-class.md).

**Tests.** `ScalaCallbacks`, with scalac 2.13's output. `list`, `part`, `field`, `lazyVal`, `byName`, `bothSides`, `inATrait`, `byAHelper` and `future` failed before. `uncopyableArgument` keeps a body that gets no part where it is called.

**Cost.** Each such body looks at its object's identity as it begins. One that gets a part is one request in place of one for each use, and its arguments must be copyable.
