# A counted loop told a client of a release that was then lost

A model's test found it (`frames/04`).

**How it showed.** `for (Lane lane : lanes) sum += lane.price * confirmed` gave a count that a failover then lost.

**Cause.** The weaver marks a tight loop's reads once, before it. But another object's field is a call, and a call clears that mark.

**Fix.** A loop that uses another shared object's field is no longer tight.

**Test.** `Reading.everyReadIsMarked`.
