# Tests that changed with leases, links, travel and log format 4

A changed fault test must be as strict as before. A model that wrote none of the changes read them against f70612c7, and ran nothing. It found these weaker.

| test | what it lost |
| --- | --- |
| `TableTest` | No misfitting change meets a large value, and the test of allocation covers `edit` but not `write` |
| `StoredValueTest`, deleted | Nothing checks directly that the trailer survives an edit |

Ten tests now pin their frames with `Staying.here()`. The reader did not name those as weaker or as equal.

## Mended

Another model mended these four, and tried to break the leases. It found no way to keep a stuck member's lease, or to have one outlive its barrier.

| test | what it had lost | now |
| --- | --- | --- |
| `ReliableLinksTest` | A complaint could take 15 s in place of 8, 16 in place of 4 for a peer with no lease, and 42 in place of 30 for a deaf one | All three follow from the 15 s that a peer has if its host takes bytes. One with no lease whose host takes none is again held to 4 s, and a deaf one gets its spare connection within 31.5 s |
| `LeaseTest` | The bound of 3.6 to 4.2 s on giving up; `CutOff` had no test | It bounds the time at which a member counts as cut off for 4 s. `CutOffTest` and its mutant check what follows. `SlowLoopsTest` has 150 random mixes of faults beside a stuck loop |
| `CostsTest` | The idle cluster | It is back, for frames and bytes |
| `ObjectFailoverTest` | It retried a write, whatever had failed it | It allows one failure, by the failover that the test itself causes |
