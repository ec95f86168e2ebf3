# A restored cluster repeated thread IDs and fencing tokens

Find `leads/03`. A model's test found it.

**How it showed.** After one restart of the old cluster, or a second restore of one file, an old thread ID cancelled somebody else's plan, and tokens were lower than earlier ones.

**Cause.** A restore added fixed margins to the file's numbers. A restart adds the same margin, and two restores of one file start alike.

**Fix.** `Age` takes the epoch from the wall clock, in microseconds, and raises the terms by 64 times the root of the backup's age in seconds. The clock only ever raises them.
`Thread.threadId()` folds the larger origin into its 23 bits.

**Test.** `RestoreTest`, `AgeTest`.

**What no fix can give.** Two restores of one file differ only in the clock, and a token has 23 bits for its term. So some rate of changes of a primary always outruns the allowance;
the manual gives it. A term a second would use the bits up in 97 days, and one in two minutes would not cover a rehearsal, which is why the allowance falls with age.
An offset added to each token had the same limit and needed more state. Reserving tokens in saved blocks would lift it, for a new stored record and a save before some tokens.

That was done later, for [two restores of an old backup](two-restores-give-the-same-tokens.md).

**Cost.** Thread IDs of a restored cluster have about 14 digits before the dash, and take 4 or 5 more bytes in a message.
