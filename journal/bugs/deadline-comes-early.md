# Deadlines came early while a controller was silent

A model's tests found it twice: `signals/01` and `record/01`.

**How it showed.** With one controller dead or cut off, `within(150 ms)` timed out after 2 ms, and `tryLock` gave up at once.

**Cause.** A head's journey is taken off its time. Both ends measured it by conversions that were made for vouchers, and that make it seem longer by a tenth of their reading's age. Only 100 ms were forgiven.

**Fix.** The sender gives the latest time at which the head can have left, and the receiver counts only what has certainly passed. To change the receiver alone would have left the sender's error.
The message keeps its form. Below the second level 250 ms are forgiven, since the sender may be of 0.5.0.

**Test.** `SilentControllerTest`.

**Cost.** A deadline may be late by the part of a journey that is not certain: about a fifth of it, plus a tenth of each end's reading's age, and never more than the journey.
