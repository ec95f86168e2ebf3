# A call without the monitor saves half of a hold (open)

**How it shows.** A holder has taken 30 from one account. A call without the monitor changes the same map, and its save takes the hold along. The holder then fails, and the 30 stay gone.

**What failed.** [The patch](../attempts/waiting-for-the-release.patch) has that save wait for the release, as beside a transaction. After 4 s it fails both threads, since their changes cannot be parted. Tasks of the hold are let through.
With no fault, 3 of the 12 cases of `BesideAHolderTest` then failed, on a busy machine. One only changes a holder's fields while that waits, and one stands beside a timer. The manual promises both.

**Why waiting before the change does no better.** That would let the call alone be refused. But `counts[0]++` has read the holder's value before the barrier sees it, so the call must wait at its first read, and so must every reader.
And the holder may change the field after the call has, and before that saves, which brings the wait above back.

**Why no limit fits.** A holder that waits for this very call and one that is about to fail [look the same](../only-a-hold-is-undone.md#two-neighbours-that-stay-limits) for as long as either waits.
