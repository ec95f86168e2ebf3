# A failed call overwrote a later write on a node that only a client reached

Its name is `lone-head`. A model suspected it while fixing `lone-origin`, and a model's test then showed it, in the simulation and on real processes.

**How it showed.** Client A called node 1 through node 2, which was paused for 1.9 s. A had no link to node 1. From 3.5 s to 5.1 s the other nodes had none either, which evicts nobody.
A got its error at 4 s and told client B, which wrote on node 1. The failed call then overwrote that. On real processes 48 of 48 acknowledged writes were lost, and none of 32 without the second cut.

**Cause.** Relays sent the news of the death only to nodes. B never had it, so B's call did not bring it along.

**Fix.** A relay tells every member. The same real run then lost none of 48.

**Test.** `SimulationTest.aHeadThatOnlyAnotherClientReachesOverwritesNothing`. Without the fix its two scenarios lose the write in 10 and 30 seeds of 80, and with it in none.

**Cost.** Each relay sends each client one message for a batch of such failures. That uses links which may have been idle, so a client with a broken link to a relay can be found and evicted sooner. No format changes.

## `cut-off-together`

If B too is cut off from the relays, and still reaches node 1, neither hears. On real processes that lost 32 of 32 writes. By the code, the same holds if the later writer is a thread of node 1 itself, or a client that has only just joined.
`SimulationTest.norIfThatClientIsCutOffWithIt` showed it.

**Tried, and undone.** The origin had the controllers condemn every such thread, and kept the error back until that epoch was stable. That lost the write in none of 80 seeds, instead of 10.
But the error came after 5 s in all 5 seeds of `freezes_in_turn` and all 20 of `busy_without_evictions`, since the origin cannot tell a paused node from one that runs behind a cut.

**Fix.** [Vouchers](../vouching.md), which replaced the relays. That test now requires its seeds to pass.
