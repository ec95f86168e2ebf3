# A failed head overwrote a write that had heard of its error from outside

The rest of find `history/05`. A model's test found it in the simulation; it has not been shown on real processes.

**How it showed.** A client's link to the node with its call's head was cut. The time limit gave the error before any eviction. Another client then wrote on that node, and the head overwrote that, in 18 seeds of 200.

**Cause.** The origin's list went to that node over the cut link, and the other client had never heard it.

**Fix.** Three nodes, picked by the origin's ID, send each new entry to every node again (`GivenUpThreads`). Nobody waits for that, so the news has to be quicker in two hops than the outside's word, the other client's write and the head's are in turn.

**Test.** `ToldDeadTest.aRelaySendsTheNewsToANodeThatItHasNothingElseToSayTo`, and the scenario `error_goes_by_the_outside`.

**Cost.** Three more messages to each node for each batch of such deaths.

**Later.** The origin now picks its relays, and waits for one; see [lone-origin](lone-origin.md).

**Since.** [Vouchers](../vouching.md) have replaced the lists and their relays. The scenarios stay.
