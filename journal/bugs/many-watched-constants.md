# Constants hash differently in each process once their class has over 64

Found by reading the code. No release had it.

**How it shows.** A class's constructor fills a transient field. Once 64 of its objects were alive, each further one that became a constant had a hash of its process, not of its name.

**Cause.** The notes of what a constructor has changed were kept in a list of 64, and beyond that in a table that hashed the object. A constant gets the hash of its name only if it has none yet.
The table of fields that a load could not rebuild hashed new objects too, once it had any entry.

**Fixed.** Nothing that a class's initialiser makes is hashed for its notes, and that table is asked only about objects that have a hash. A save of such an object searches its class's notes, one by one.
To push the oldest entry out of the list would not do, since `ALL.get(100)` can become a constant long after it was made. `StaticValues.soDoesAnyNumberOfThem` tests it.

**Left.** An object that was made outside all initialisers, and that one later stores in a static, can still have been hashed for its notes. It is then treated like any constant that was hashed before it was assigned.

**That gave wrong answers.** Only the writer refused a library's table with such a key. If the constant hashed by its name on the writer and otherwise on the reader, the table opened and missed it.
So it did if two classes held one object, and the processes initialised them in different orders. No hash can be changed once somebody has it, so the reader now compares each constant's hash with the writer's,
and mends or refuses what depends on one that differs. `LateConstantsTest` tries three sorts of constant in seven tables. A sentinel in older data has no saved hash: tables are checked if the reader's was hashed early.
