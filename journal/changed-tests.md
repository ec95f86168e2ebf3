# Tests that changed with leases, links, travel and log format 4

A changed fault test must be as strict as before. A model that wrote none of the changes read them against f70612c7, and ran nothing. It found these weaker. None is mended yet.

| test | what it lost |
| --- | --- |
| `ThreadRules.parked`, a judge of `weft check` | It excuses a waiter with travelling frames by any fault that touched them. So only the simulation requires a thread to survive a passed node |
| `ReliableLinksTest` | A complaint may take 15 s in place of 8, 16 in place of 4 for a peer with no lease, and 42 in place of 30 for a deaf one. The first is by design |
| `LeaseTest` | The bound of 3.6 to 4.2 s on giving up is gone, and its successor `CutOff` has no test or mutant of its own |
| `CostsTest` | It no longer measures an idle cluster |
| `TableTest` | No misfitting change meets a large value, and the test of allocation covers `edit` but not `write` |
| `ObjectFailoverTest` | It retries one write, so a bystander's failure passes |
| `StoredValueTest`, deleted | Nothing checks directly that the trailer survives an edit |

Ten tests now pin their frames with `Staying.here()`. The reader did not name those as weaker or as equal.
