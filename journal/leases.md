# Leases and evictions

**Problem.** A lock may move only when its holder cannot run, callers need an error within 5 s, and a killed node should
cost far less than that.

## Choices

- **Every controller grants on its own.** Renewals through the leader would put elections inside the lease. With a
  majority of separate grants, killing or pausing the leader cost no member its lease in any run.
- **An incarnation is an epoch number.** The plan had nodes remember the highest epoch, incarnation and term. This way
  one number covers the first two, and "gone" can be told from "not heard of yet" by comparing with the view's epoch.
- **Nothing is acknowledged by message.** Members repeat a request until the replicated state shows it, so a new leader
  starts with empty hands and loses nothing.
- **A crash is proved from `/proc`.** A refused connection is no proof: a firewall can refuse for a live process. Boot
  ID and pid namespace were the planned host identity. We added the user (`hidepid`), the time namespace (it shifts
  start times) and the IP addresses (machines restored from one snapshot share a boot ID), by reasoning, not after a failure.
- **A renewal that acknowledges no recent grant is granted, but asked for again at once.** Otherwise a member that
  stalls for a second at a time would hold a lease and still count as silent.
- **Links between nodes are judged before links to clients.** The plan evicted clients first, which costs every client
  when one node is cut off from all its peers.

## Measured

Four idle nodes and three controllers as processes on 20 shared vCPUs, at a load average near 50, as seen by a client.

| event | evicted | stable | runs |
| --- | --- | --- | --- |
| `kill -9` of a node | 44 to 73 ms | 53 to 109 ms; all shards served at 70 to 172 ms | 5 |
| a node paused | 2.3 to 2.4 s, on its peers' complaints | 2.6 to 2.7 s | 2 |
| the leader killed or paused, and a node killed | | 0.95 to 1.16 s | 3 |
| a thread condemned | | median 21 ms, p99 48 ms | 200 |

Repeated after the changes to Ratis's settings, at a load average of 57 to 139: a killed node's shards were served again
in 0.21 to 0.42 s, and a condemnation took a median of 81 ms. With the leader paused, one election took about 4 s and
the barrier 4.9 s; why is not known. No healthy member was evicted in either series. None of this was measured on a quiet
machine.

In its first minute an idle controller took 8 to 10% of a core, a quarter of it compiling, about 210 MB and 36 to 47 threads.

On the fake clock, with 4,000 members and 2,000 shards, a whole view was 272 KB and a proved crash was stable in 106 ms,
of which 100 are the gap between epochs.

Taking out the lease wait fails three of the fake-clock tests. Taking out a restarted controller's assumption that it
has just granted everybody fails one.

## Fewer renewals

An idle member sent 12 renewals a second and got 12 grants. It now asks every 500 ms, which halves both, and the controllers' work with
them. Its timer is set for 250 ms as before, and put off once all is answered, so a lost answer is still repeated as soon and costs no
extra wake-up. The silence that evicts grew by the same 250 ms, so a member still outlasts a pause of 2.5 s.

| option | why not |
| --- | --- |
| Ask only a majority | The third controller would call the member silent, and one more would then evict it |
| Ask one controller, which gathers the others' grants in batches | It would leave 2 renewals a second, but puts a relay and its failover inside the lease. At 400 nodes it saves 3,200 packets a second, about 1% of those at `peak` |
| Renew once for each machine | A node that is paused alone must lose its own lease, and the relay's pause would cost all four theirs |

So a controller's work still grows with the cluster: two renewals a second for each member, and one message to each for an epoch.

## A cold member

On 100 slow machines one healthy node was evicted just after it had joined. Its logs did not say why, so we read the rules for ways to lose a member that
runs. The fake clock confirmed two, but we do not know that either was the cause.

- **A slow loop was never heard.** A renewal counted only if it acknowledged a grant of the last second. A loop that takes 1.1 s for a turn never sends
  such a one, so it was evicted again and again. A renewal now counts from a second after its grant. A member that cannot hear goes as soon as before.
- **A joiner's 3 s began before its handshakes.** It dialled one controller each tick, gave a handshake up after 1.25 s, and needed two renewals to be heard.
  It now dials all at once, leaves a handshake its 5 s once the host has accepted, and its first renewal counts.

A longer limit for joiners was not built: a joiner is in the view, so every barrier would wait for one that is really lost.

## A lease that has been given up

A member evicted for a broken link hears of it at once and stops, but the barrier still waited 2.75 s from its last grant.
Its shards and locks stood still for about 5 s after the cut. Its next request to join names a later attempt, which proves that the
lease is over, so each controller now waits only 250 ms from that. It needs no new message. Joins go to the controllers in
turn, so the barrier ends within about a second of the eviction.

## An interrupt to an evicted origin

It used to return at the eviction. Simulation seed 37597 then had the thread succeed without it, on an origin that a new era
had dropped while its lease ran. A timer of one lease at the interrupter would be unsound, since a controller that lags may
still grant. Carrying each controller's knowledge of leases in its grants would answer sooner when threads are stuck. Waiting
for the stable epoch needs nothing new, and only a thread that has no part on a live member waits for it.
