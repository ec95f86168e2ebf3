# Vouching for calls

## The problem

A caller that has its error may tell anybody, by any route, and they may write. The failed call must not overwrite that, and the error must come within 5 s.
Sending the news cannot do both. A node that is cut off together with the writer hears nothing (`cut-off-together`), and an origin that is cut off
from everything can tell nobody (`unheard-origin`). See `bugs/lone-head.md` and `bugs/lone-origin.md`. So the call has to stop by itself, at a time that its origin knows.

## Options

| option | result |
| --- | --- |
| A list of given-up threads, sent on by relays (0.4.0) | It lost the write in 5 of 45 seeds of `error_reaches_an_island`. Of 3,000 random seeds, 10 had a late error. It did not cover deaths by eviction. |
| The error waits for the fence | Late in every seed of two scenarios; see `bugs/lone-head.md`. |
| A deadline on the origin's clock, and a round trip when it is over (`attempts/vouchers-by-round-trip.patch`) | Right in both scenarios, with 0.6% more events. But a thread waits for its origin after any wait of 3.6 s, which 40% of `peak`'s plans have, and whenever a node's sample of that origin's clock is stale. In a large cluster that would be most hops. |
| A grant vouches for every origin but those that it names | Not built. A clean renewal would count for 0.75 s at the controllers and 2.75 s more on a node. To give its error by 4.7 s, an origin would have to name itself after 1.2 s without news of any one call. Moving heads are reported only after 1.5 s, so a busy origin would always be named. |
| A lease for each pair of origin and node | Not built. First contact costs a round trip, and one doubtful call shortens the lease of all. |
| **A deadline on a controller's clock, renewed behind the heartbeats** | Chosen. Grants supply the clock, so a short call needs no message, and a long one waits for none. No seed of those scenarios loses the write or is late. Of 3,000 random seeds, 1 has a late error, with a node that freezes again and again. Its origin never gave that call up, so it shows `faults-in-a-row` and no wait for a voucher. There are 2.0% more events. |

A hop carries 8 bytes more, and a step makes one more comparison. An idle node sends no more messages than before. `peak` has been timed only [with the other rules](failed-calls.md#the-cost-at-a-kill).

## What else it took

- **Deaths by eviction lost the write too.** The view was thought to be enough, since it goes with every message. But a writer that has not seen the view does not bring it (`eviction_misses_an_island`).
- **The barrier cannot stand in for that.** It waits for the origin's own frames, which would wait for the error, so each failover would take the 2 s after which a thread counts as stuck.
  So nodes tell the controllers when they have *noticed* a fence. For the same reason the error waits for an echo of its own, and not for the one that says that the thread has stopped.
- **The head is not the only writer.** A `finally` in the middle of the chain stores too. Frames in their monitor are undone, so only the others need vouchers.
- **A tick is too late after a pause.** The later write can get in first, so every step looks for lapsed vouchers.

## Wrong guesses

- A call that load excuses first got a full voucher, so that slow renewals would not hold it. All 20 seeds of `busy_without_evictions` were then late: the excuse can end at any moment. With 0.75 s, none of 150 is.
- The first vouchers ignored the origin's own lease. An origin that was about to lose its membership vouched for 4.5 s more, and 2 of 3,000 seeds were late for that.

## What a review found

A model that had written none of it read the code, and wrote a test for each suspicion. Random faults had shown none of these.

| what failed | before | fix |
| --- | --- | --- |
| Two nodes were evicted while their leases ran, heard nothing, and saved the failed call's write over a later one (`evicted_pair_saves_on`) | 20 of 20 seeds | No fence is noticed while two evicted members may run. To wait for a single one would delay the errors of each broken link, and one can save nothing. |
| A middle frame got its error at once, and told a writer (`error_leaves_a_middle`) | 20 of 20 | It waits as the origin does. Its handlers run later, so a late store in one is likelier to fail its object over. |
| An evicted origin can get no answers, so it waited out every voucher (`origin_joins_again`, `origin_is_kept_out`) | late in 20 of 20 each | The controllers tell joiners too what has been noticed. |
| A call from a block got a whole voucher, though the monitor's node was silent (`second_silent_node`) | late in 19 of 20; in none on 0.4.0 | The origin watches those nodes, and vouches for less. |
| A controller's clock stood still, as on a suspended machine. Members kept their old lower bound, so vouchers arrived too long | a unit test | A reading that contradicts the bounds replaces them. |
| A node that was leaving gave `Weft.start` its error while the caller lived, which then saved half a hold | a unit test | That error kills the thread. |

## What it costs, and what is left

- A paused origin looks like one that is cut off, so its calls wait after 2 to 3 s. The lower figure is for a chain with middle nodes, which the origin hears only every 1.2 s. Both are calculated.
- An error needs the whole chain's answer, and every node's after an eviction. If one is silent, the error comes at up to 4.5 s where it used to come at once.
- A third process cannot know an evicted origin's vouchers, so its `join` waits for every node to notice. A second silent node can make that late.
- By reading: so can it be for a thread that holds a JDK lock between calls on a silent node, since the origin watches only the nodes of monitors.
