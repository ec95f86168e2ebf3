# What a missing entry in the barrier's lists loses

A model's review asked for a test that takes an entry out of each list of names that remains. It is `MissingEntriesTest`. It loads the runtime anew with the
entries cut from its class files, and makes 14 kinds of change by a method, by a task that outlives its call, and by a stranger.

| The list names | Lists | Without an entry |
| --- | --- | --- |
| What is harmless | `Use`'s three, `Glance`'s two, `PrivateLocals`' two, `Immutables`' two, `Purity`'s packages and pure methods, and four of `JdkEffects` | Nothing is lost. |
| What leads outside | `Purity`'s classes and impure methods | Nothing was lost in these ways. A part that leaves by such a call alone would have no claim. |
| What changes an object | `JdkEffects`: types, writers, reads that change, consumers, accessors, filled arguments and inherited methods. `PartType`: backings | A method's own change is saved, since it is found by comparing. A task's or a stranger's is lost. |

**Turned round.** The list of the methods of `Arrays` and `Collections` that change their argument was of the last kind. It now names those that do not.

**Not turned round.** The opposite of each other list is most of the JDK: every type that state cannot hold, every method that only reads a collection that it is given, every interface call.
A hook at each of those would refuse readers that work today, or add code to nearly every call; an earlier fix that did so had to be undone (`task-tells-and-is-undone.md`). So these stay under `unseen-change-from-outside`,
which now also has a test for a task. No way to reach such a loss with whole lists is known, but for native code and the proxy that the README names.

The codec refuses any class of the JDK's that it does not know, so the receivers are a closed set. `JdkEffectsTest` calls each of their unhooked methods, and `MissingEntriesTest` shows that it
notices a missing type, writer or changing read. Nothing like that checks the lists of arguments.
