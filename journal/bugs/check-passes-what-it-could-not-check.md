# A roll went ahead though its check had tried no object

Find `upkeep/09`, by a model's test.

**How it showed.** An edit of a key's hash passed, and all 40 rates then read as 0.

**Cause.** The refusal of `memoiseFrame` made the object count as untried, and untried objects passed.

**Fix.** An object that cannot be checked fails the check. That alone would stop every roll of a state with shared keys, so `Quarantine` answers those from their saved states, by the code under test.

**Test.** `AppCheckTest`.

**Cost.** Two more exports for a cluster with shared keys, and those keys' states in the command's memory. An initialiser that calls another object needs `--accept-unchecked`.
Nodes that start with no check still miss the keys of a home-made table.
