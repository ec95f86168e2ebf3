# Two rolls at once stopped the cluster

Find `leads/08`. A model's test found it.

**How it showed.** One roll stopped a controller and could not start it, while the other went on to the next.

**Cause.** A roll took no lock, kept the reservation of each port that it had used, and tested readiness only at its start.

**Fix.** `RollTurn` holds a lock file, a command gives a port's reservation back once its process listens, and a roll waits for ready before each stop.

**Test.** `RollTest`.

**Cost.** A second roll is refused, and a roll waits for ready before each stop. No speed was measured.
