# Second triggers of fixes that were new

We wrote 29 further programs of the kinds that the last fixes had closed. Nine showed a bug, and each now has a test that failed first.

| fix | tried | what showed | now |
| --- | --- | --- | --- |
| [Inlined Kotlin](kotlin-inline-method.md) | 9 | A write was lost if the method gave `this` to a helper or an extension function, or had a default that is a part | Such code gets a handle that is marked as a callback's is. The stub for defaults has another name for its object |
| [Subclasses of JDK collections](jdk-subclass-as-a-callback.md) | 5 | A count in the subclass's own `int` was lost, and so was a change to a part that a generic helper had got | Both are refused. Any such class with a method and a field has its handles marked |
| [Permits](finally-of-another-permit.md) | 5 | A failover freed a permit too many after `from.slots.acquire()` and `to.slots.release()`, after `release(own)` with a falling count, and after `acquire(2)` with one `release()` | They stay taken |
| [Secrets over HTTP](http-shows-what-jackson-hides.md) | 10 | A class that writes itself as a `JsonSerializable` showed its fields | The application's Jackson writes it |

A field behind `@JsonAnyGetter` is still shown, as any private field is. The waits that hide a signal were only read: an unknown one counts as hiding, so we found no way round.
By the code, a library that subtracts a reading of `System.nanoTime()` from its process's start, as Kotlin's `TimeSource.Monotonic` does, still saves times that are wrong elsewhere.
