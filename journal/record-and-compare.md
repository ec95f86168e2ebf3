# Record and compare: state format 3

## The problem

After an edit of the application, a load had to guess what had changed. It blamed an edit for any key that a library's table missed, renumbered Scala's lazy vals by
their values, and took a pooled instance for a copy whatever either held. Each guess was wrong one way or the other, as a dozen known issues showed. Their notes in
[bugs](bugs) end alike: two states that need different answers have the same bytes.

## The decision

1. **A load never gives up data for identity.** A pooled value with `equals`, or a Kotlin `object`, loads as the process's instance if both hold the same, and otherwise as a
   copy. A pooled value without `equals`, or a Kotlin `object`, is refused at its save if it can change.
2. **A table opens as it was saved** while its keys hash and sort as they did. Otherwise it is laid out anew, or refused. A load does without a deleted key where it can.
3. **State records what its classes were:** supertypes, and the bits of lazy vals.

[The value format](../docs/internals/value-format.md) has the bytes. Old states lack the records, so the upgrade saves each again before the application may change.

## The cost

One save, as the least CPU time of 25 rounds. Each figure is the range of three JVMs, run in turn on three busy cores.

| State | Bytes, 0.4.0 | Bytes now | Time, 0.4.0 | Time now |
| --- | --- | --- | --- | --- |
| Kestrel's `Shipment` | 290 | 290 | 104–115 ns | 103–110 ns |
| `Depot`, with three bookings | 321 | 321 | 593–602 ns | 601–663 ns |
| `Quote`, with two prices | 105 | 105 | 238–254 ns | 239–247 ns |
| `Order`, with no plan | 259 | 259 | 423–433 ns | 443–457 ns |
| `HashMap` of 100 records | 2,087 | 2,087 | 14–15 µs | 15–19 µs |
| Guava's `ImmutableMap` of those | 3,899 | 4,054 | 29–30 µs | 40–47 µs |
| HPPC's set of those | 1,893 | 1,935 | 17–18 µs | 52–58 µs |

The last pays for a deep copy, from which its checksum is taken.

## Rejected

| Option | Why not |
| --- | --- |
| Banning saved lambdas, constants or initialisers | It deletes about 3,000 lines, but breaks documented programs. Corda can, since it whitelists classes and turns library collections into standard ones. |
| Checking only at deployment, like Temporal's replay tests | Objects that are written afterwards escape it. |
| Refusing every changeable pooled value | It refused 60 of Joda's 72 constants. Sparing those with `equals`, a prototype refused 3 of 1,322 library constants. That prototype also spared classes with `writeReplace`, which lost their writes just the same, so they are now refused too. Of 2,095 public constants in ten libraries, 11 are refused: three of Jackson's `PropertyMetadata`, seven of Commons' `ToStringStyle` and `scala.util.Random`. |
| Trying `readResolve` on a shallow copy | It changed live state. |
| Deleting `Peeks` | Loads after any edit would wait for keys' monitors. |
| One hash of all supertypes | Smaller, but an added interface would then start the check too. Reasoned. |
| Trusting shared keys' saved hashes while the application is the same | A load would make no call. But in a rolling upgrade a new node can save the hash that an old node gave, and no later load would mend it. So a saved hash stands only for a deleted key. Reasoned. |
| Deleting the older guess at whether an edit has lost a key | About 120 lines. But tables that 0.4.0 saved have no checksum. Opening them all would miss keys where 0.4.0 refused, and refusing them all would lock out states that it opened. |

## Wrong guesses

- **That listing a table's keys is harmless.** The first checksum listed the live table. fastutil's tree map then kept an entry set with a lambda in it, and the save was refused. A copy is listed now.
- **That keys alone decide their places.** The table's code, a hashing strategy and an enum's ordinal do too. With a checksum of hash codes alone, edits of those would have gone from refused to silent.
- **That an edited helper cannot be told from an expired key.** It went from refused to silent. A save now records which keys the table misses. That alone would refuse a key that expires
  after the save, so a table that reads the clock records its lookups' code instead, if all of that can be named. Looking keys up in the shallow copy was rejected, since a splay tree's lookup moves the live nodes.
- **That a load may sort once it has called its keys.** A key may be the object itself, or ask it, and its load hook has not run. An unrelated edit then disordered the collection for good.
- **That a codec may ask which format it reads.** A removed field's bytes are carried into later formats, so each head must describe itself.
- **That a deferred sort can use the saved keys.** A load hook may have added one since. It sorts what the collection has then.

## Speed that the format leaves room for

A hand-written codec for a record with a list, an array and a map gave the same bytes, and took a round trip from 7.3 µs to 2.6 µs. Fory took 1.9–2.4 µs in its compatible mode.
One put into a map of 10 MB took 28 ms to save, and 146 ms once parts were claimed. A scan of a flat shadow of all fields found the change in 10 ms, with a shadow of 10–11 MB.
To hand the store a patch, objects need stable numbers, for which tags are reserved. These timings are from two busy cores.
