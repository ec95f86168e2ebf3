# Parked threads that cost nothing

## The problem

At `peak`, 30,000 threads are parked, with seven segments each. Every second each segment was scanned and had its [voucher](vouching.md) renewed, and each head was reported.
In a profile of c7d2b42a that was 22 µs a plan on the nodes and 33 on the clients, where it came in bursts that stalled the loop.

## Options

| option | verdict |
| --- | --- |
| One blanket for all of an origin's threads, less a list of the doubtful ones | Not built. It costs a parked segment nothing at all. But the origin does not know where a doubtful thread is, so the list goes to every member. Under overload most moving calls are doubtful: thousands of names for each of 400 nodes. |
| Each segment asks once, and gets a voucher that stands | Not built. By the profile it leaves about 4 µs a plan on each side, for seven questions and their look-ups. |
| **The origin covers the chain that a standing report names** | Chosen. It costs one report, one retraction, and one look-up for each segment. Only the members of a chain hear of a thread. Every doubt leads back to the old protocol, so a fault costs what each second did before. |

The choice adds code, since moving heads still need the old rules.

## What it took

- A blanket must be no longer than the voucher of any call that joins it later. So it is always 1.5 s short, and a call whose chain has been silent for longer cannot rest.
- To let an origin pause for 2 s all the same, blankets are renewed twice a second. With 400 nodes, a client gets 800 such questions a second, and needs no pings.
- A report can overtake another member's, or outlive its call. Nothing is numbered: any news of a call at rest wakes it, and a head that is uncovered reports itself again.
- A head that leaves its rest has under 3 s on its voucher, so each member on its way back would have asked for more. Now only one that calls on does, or one that has under 1.5 s.
