# An origin that reached no node told of a failure before the nodes knew

Known issue `lone-origin`. A model's test found it in the simulation; it has not been shown on real processes.

**How it showed.** A client reached the controllers but no node. The time limit gave its error before it was evicted. It told another client, which wrote, and the failed call overwrote that, in 15 seeds of 150.

**Cause.** The origin gave the error as it sent the news, and did not wait to see whether that got anywhere.

**Fix.** The thread dies at once, but neither its own code nor a joiner hears of it (`GivenUpThreads.isUntold`) until a node on another machine answers that it has sent the news to every node.
After 0.2 s the origin also asks the controllers to condemn the thread, and the view that says so counts as well. Calls of a condemned thread are turned away. That also closes a gap in `weft kill`, whose victim could call a node that had seen the view before it.

**Test.** The scenario `error_leaves_a_lone_origin`, with no loss in 300 seeds, and `ToldDeadTest`.

**Cost.** Such an error comes a round trip later; 0.2 s and a barrier later if no relay answers; up to 0.7 s later if the controllers do not either.
If they grant leases but cannot write their log, and no node answers, it waits for one of them, past the 5 s. There are three new messages, and no stored format changes.

**Tried first.**

| the error waits for | random seeds in which it was later than 5 s |
| --- | --- |
| a relay, or the origin's expulsion | 12 of 3,000 |
| a relay, but only while the controllers answer | 5 of 4,000. Paused relays look the same as a cut |
| a relay or the view, while the controllers answer | 2 of 6,000. Both are late without the change too, and are counted in each row |

**An origin that is cut off from the controllers too.** It must break the 5 s or risk the write: the nodes cannot tell its silence from a short pause, and it cannot tell theirs from a power cut.
The first version of this fix gave the error after 0.4 s, to keep the 5 s, and `error_leaves_an_unheard_origin` lost the write in 7 seeds of 120. That was the wrong way round.
The origin now waits until it has lost its membership, which is the first row above, and none of 150 seeds loses the write.

**`unheard-origin`.** That error could be late, in 500 of 100,000 seeds. The argument above was wrong: the nodes need not tell silence from a pause, if they stop the call in both cases.
[Vouchers](../vouching.md) do that, and replaced the relays. No invariant excuses a late error now.

**Not tried.** Nobody waits for each node's own answer, since one paused node would then make every error late. So a node that neither the origin nor its relays reach hears late; see `lone-head.md`.
