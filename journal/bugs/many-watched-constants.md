# Constants hash differently in each process once their class has over 64

Found by reading the code. No release had it.

**How it shows.** A class's constructor fills a transient field. Once 64 of its objects were alive, each further one that became a constant had a hash of its process, not of its name.

**Cause.** The notes of what a constructor has changed were kept in a list of 64, and beyond that in a table that hashed the object. A constant gets the hash of its name only if it has none yet.
The table of fields that a load could not rebuild hashed new objects too, once it had any entry.

**Fixed.** Nothing that a class's initialiser makes is hashed for its notes, and that table is asked only about objects that have a hash. A save of such an object searches its class's notes, one by one.
To push the oldest entry out of the list would not do, since `ALL.get(100)` can become a constant long after it was made. `StaticValues.soDoesAnyNumberOfThem` tests it.

**Left.** An object that was made outside all initialisers, and that one later stores in a static, can still have been hashed for its notes. It is then treated like any constant that was hashed before it was assigned.
