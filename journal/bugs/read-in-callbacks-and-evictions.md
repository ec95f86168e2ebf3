# Suspicions about kept arguments, kept futures and evictions (open)

A model found these by reading. None has been run. It found nothing in the lobby.

| trigger | what would follow | where | cure |
| --- | --- | --- | --- |
| Two thirds of a large cluster, and at least 64 members, fall quiet again and again, with under 3 s between | A dead member's silence starts anew each time, so it is not evicted and its shards wait | `Watch.countAnew` | count anew only once between two renewals of a member |
| A node freezes for seconds, and runs for over 0.5 s between | One timely renewal clears its count, so it is never evicted as frozen. It only hands its shards over, and errors come late | `Watch.keepsFreezing` | judge the share of frozen time |
| Any callback has once kept an argument | Every store that the barrier sees in that process looks up a mark, for good. That costs only time | `BorrowedStores.anyKept` | count the kept copies that are alive |
| A future is passed to a method, as in `jobs.put(id, pool.submit(task))` on a field | It counts as kept, so the task fails if that call does. One that goes straight into a field goes on | `KeptFutures.isKept` | treat a store into a field's collection as one into the field |
