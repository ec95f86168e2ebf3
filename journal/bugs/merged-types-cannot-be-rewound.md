# A variable of two types could not be rewound

A model's test found it: `frames/03`.

**How it showed.** After `c ? List.of(…) : Set.of(…)` and a hop, the call failed with a `ClassCastException`. In a helper, the caller's handler got that, and returned its fallback.

**Cause.** Each saved value was cast to its type in the stack map. The JDK merges an interface with any class to that interface, since the verifier checks none. And only an error that left the outermost method counted as the rewinding's.

**Fix.** `UnwindSites` takes each interface in a map for `Object`, also in arrays. What a helper throws while the frame still rewinds passes every handler, and fails the thread.

**Tests.** `Indirect.aVariableOfTwoTypesOutlastsAHop` and `UnwindingTest.anErrorOfTheRewindingFailsTheThreadAndReachesNoHandler`.

**Cost.** An exception from a rewound helper is caught and thrown once more in each method.
