# An interrupt showed the outside a release that was then lost

**Find:** `leads/07`, by a model's test. It had been documented as an exception.

**How it showed.** A method cancelled an order and interrupted its planners, which wrote that to a file. The node was killed, and the order was open.

**Cause.** The target kept its sender's unsaved records apart from its own until it next wrote, left or ended, so exposed code did not wait for them.

**Fix.** The records become the target's own at once, and all the ordinary rules apply. That is possible only while the head is in an object that is not
exposed. Elsewhere the copy is dropped, and the sender, which waits for the answer or for its saves, sends the same interrupt again without records.
It has the same number, so it is still raised at most once. No message changes.

A refusal from the target's member was considered. Other copies may be on their way, so it would have to be remembered with the head, and would swallow the sender's earlier interrupts.
Holding the interrupt at the target's member needs a way to follow a head that moves on meanwhile, which the sender has already.

**Two promises meet here.** While the sender's save is stalled and the target's code can reach the outside, the interrupt is either late or shows the
release. It is late: the 200 ms then run from the save.

**Tests.** The three of `UnsavedWritesTest` that name the find, and `PauseTest.anInterruptWaitsForItsSendersSaveOnlyIfTheOutsideCouldSeeIt`. That one replaces
`anInterruptDoesNotWaitForItsSendersSave`, whose target was a client's own code, and so required the bug.

**Cost.** Such an interrupt takes one save longer, and is never raised if its sender fails first. A sender with nothing unsaved, such as a client, pays nothing. It was not timed.

**Since [records travel with the thread](../keep.md).** Any log can save the sender's records. With two of five disks stalled, the simulation's script no longer showed a late interrupt
in ten seeds, so half of its runs now stall every log. The two promises still meet there. A stalled first log also makes it late, since the next is tried only after 250 ms. A sooner try for interrupts was not built.
