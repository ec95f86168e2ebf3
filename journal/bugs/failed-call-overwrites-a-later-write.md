# A call that had failed overwrote a later write

Find `history/05`. A model's test found it.

**How it showed.** One link was cut. The caller got its error from the time limit and set a value itself. The failed thread, alive behind the cut, then set its own.

**Cause.** Such a death costs no epoch, and its notice went only along the chain, over the broken link.

**Fix.** `GivenUpThreads`. The origin lists each thread that dies, with no eviction, while its head is elsewhere. It sends the list to all nodes, and every member sends what it knows ahead of its other messages. So a join, a timer or a third member's call carries the news too. A listed thread's calls are turned away, and its segments die.

**Test.** `ToldDeadTest`.

**Cost.** A message to each node for each batch of such deaths, and up to two more on each link in use. Nothing while no thread has failed in that way.

**Not chosen.** A term for each head, renewed by its origin, fails for a call that is itself held up in a link: nobody knows how long it travelled. Deaths in the baggage alone miss joins.

**Left.** If the error reaches a writer by way of the outside, only the origin's message to that node protects the write, and nobody waits for it.

**Since.** [Vouchers](../vouching.md) have replaced the lists and their relays. The scenarios stay.
