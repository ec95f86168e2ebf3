# The manual's payment lost money under a caller's lock

**How it showed.** A thread held the payee's monitor, called `pay` and was killed. Two accounts of 100 then had 140, also after the retry.

**Cause.** A re-entered release saves nothing, so the deposit was undone, but the note of what was owed had gone. Under the payer's lock it is the withdrawal that can be undone, which makes money.

**Fix.** `pay` delivers only if its thread holds neither lock; otherwise a timer's thread does. Two simpler designs can deadlock. If the timer's method delivers, it holds the payer while it waits for the payee, and two accounts may owe each other. If `pay` delivers all that is owed, two callers that each hold a payee wait for each other.

**Test.** `RecipesTest` runs five orders of locks at seven points, and kills each of three nodes. `ManualTextTest` fails if a page's code is not the tested code.
