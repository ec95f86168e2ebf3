# Initialisers and hooks ran on a graph that was not finished

Finds `field/05`, `field/10` and `field/14`. A model's test found them.

**How it showed.** A part's initialiser found its holder's map empty or its cache null; `readObject` saw a blank holder; Kotlin's `by lazy` was computed from zeros, for good.

**Cause.** Each object was settled in one pass in post-order, and one with any hook as soon as it was filled. `writeReplace` was called on every copy, to see if it was a singleton.

**Fix.** `Settling` fills all hash collections first. `Rebuilding` then runs the code, and brings forward whatever assigns a field that it reads: neither holders first nor parts first is right for all programs. Validations come last. Only an object that refers to nothing unfinished is resolved early; any other is resolved at the end, and its holders are filled again. `writeReplace` is not called if the stand-in that it makes has no `readResolve`.

**Test.** `LoadingTest.anInitialiserFindsWhatItReadsReady`, `hooksSeeTheirHolderFilled`, `aLazyValueIsNotWorkedOutByACopy`.

**Cost.** Keys are looked up once more if a part has initialisers.
