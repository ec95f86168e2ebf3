# A replaced controller went on granting leases, so a monitor had two holders

A model's test found it (`leases/08`).

**How it showed.** A controller was cut off, and replaced at a new address under its name. Its old process ran on. After a split, a node had its lease from that process and one real controller, while the other two evicted it and passed its lock on.

**Cause.** `Lease` counted grants by the controller's index, so one index was in two majorities. A new controller also took its own start for the end of its predecessor's grants, which holds only at the same address.

**Fix.** Each grant names the voters in its controller's log, and only grants with one name add up. A majority of the old voters must store a change of voters, so too few still agree with the replaced one.
The name is read from Ratis at each grant. The polled `Standing` would not do: a controller that wakes from a pause could grant once more on an old one.
A controller now counts as having granted every lease when it gets its vote. A member drops its connection to an outvoted controller, and so finds the successor.

**Not chosen.** "Grant only while the other controllers are heard" needs no new field, but a beat has no bound on its age, and leases would end whenever the controllers lost each other.

**Cost.** Eight bytes in each grant, from level 2 on. Until an upgrade from 0.5.0 is finalized, the bug stays. A start of all the controllers waits its 2.75 s from their pledge, and not from the start of their processes.

**Impossible.** If a majority are replaced while their old processes run together, those are a working cluster that nothing can reach. The manual says so.

**Test.** `ReplacedControllerTest`.
