# A field that was renamed with its class, and with no annotation, loaded empty

Find `objects/05`, by a model's test. It was named `field-renamed-with-its-class`.

**How it showed.** `List<Leg> legs` became `List<Hop> hops`. With `@RenamedFrom` that was refused. Without it the list was empty, and `check-app` passed.

**Cause.** A rename is found by a hash of the field's type, and nothing said that `Hop` had been `Leg`.

**Fix.** The lost value's own layouts say it. Each class or supertype in them that has gone is put into the added fields' types, and a match of the hash is refused (`GoneNames`). No format changes.

**Not built.** Refusing whenever a lost value's class has gone and any field is added. That refuses a release that drops one feature and adds another.

**Tests.** The first three of `MisleadingEditsTest`.

**Cost.** One more walk of a removed field's value, in a load that also adds a field of one of the application's types.
