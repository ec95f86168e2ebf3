# Clocks that differed by 9.5% gave a monitor two holders

A model's test found it (`leases/06`).

**How it showed.** A client that was cut off went on writing under a monitor for 11 to 53 ms after the next holder had begun.

**Cause.** Running code looks at the lease only while `Attention` is up, and the first tick after the lease's end raised that. So it could be 100 ms late. The controllers wait 250 ms beyond a lease, and drift of 10% takes all of it.

**Fix.** `Ticks` raises the flag a second before the end, and the polls then read the clock. A tick may now be 900 ms late with no harm. The lease and the assumption are unchanged.

**Cost.** Polls take their slow path once a renewal is a second overdue.

**Test.** `LeasesEndTest`.
