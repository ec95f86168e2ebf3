# A kept listener advances a copy of its maker's iterator

**Find:** `borrow/08`, by a model's test.

**How it shows.** A dock keeps `numbers::next`, and the carrier has `numbers` in its state. Both give out 1, and then 2.

**Cause.** `KeptCopies` spared every iterator, so that a returned `keys::next` could be used up. Nor did it hear of reads that change: the JDK's `next`, and `get` on a map in order of use.

**Fix.** The sender lists the captured iterators that are its parts, and only the others are spared. Both kinds of read now ask `KeptCopies`.

**Tests.** `UnseenStores.aKeptListenerAdvancesAPart` and the two after it. `aKeptListenerUsesUpAnIteratorOfItsOwn` must not fail.

**Cost.** A walk of what a callback has captured when it is sent, and of the sender's state if that has an iterator. A listener that 0.5.0 saved lists every iterator beside its other copies, so it is refused for one of its own too.
