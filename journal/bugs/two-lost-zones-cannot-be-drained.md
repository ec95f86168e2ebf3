# After the loss of two zones, the controllers could not be replaced

A model's test found it (`upkeep/07`).

**How it showed.** The manual says to drain the lost zones' nodes. That needs a majority of the controllers, but each new one was refused for crowding the last zone.

**Cause.** `ZoneWatch.refusal` counted zones that were wholly absent.

**Fix.** No controller is refused while fewer than two zones have a running node. `status` still warns of the crowding.
The find proposed "fewer than three", but `ZonesTest` rightly wants the refusal while two are up.

**Test.** `ZoneWatchTest`.
