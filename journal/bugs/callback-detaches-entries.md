# An entry's write was lost after a callback had added a key

A model's test found it, with a probe of 45 forms of callback.

**How it showed.** A method took an entry of its `HashMap`, let a callback put a new key into that map, and called `setValue` on the entry. The map kept the old value.

**Cause.** A map whose keys had changed was cleared and filled again, so every key got a new node.

**Fix.** After such a refill, each key that has stayed gets its old node back (`MapNodes`). That goes for a `LinkedHashMap` and a `TreeMap` too, and for a map whose keys are hashed anew.

**Not chosen.** Putting in only the new keys needs their hashes while the reply is half read. Doing that afterwards would show the old map to a comparator that reads it.

**Test.** `Borrowing.alsoANewKeyAndOneThatHasGone`.

**Cost.** Two more passes over such a map, with no call of a key. That was not timed.
