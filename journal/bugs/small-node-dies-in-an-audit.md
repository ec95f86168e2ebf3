# A small node died while every cold state was called

Three nodes each had 192 MB of heap and as much outside it, on 6 cores. They held 410,000 states of 2,000 bytes, beside 200 plans a second. Then 100 threads called each of those once.
In one of three such runs, at 66cb852a, a node's process ended during those calls. The host was starving the guest's cores at the time.

Its log was not kept, so the cause is unknown. A guess is a full heap: a node ends then, and its collector ranks low on a crowded local cluster.
