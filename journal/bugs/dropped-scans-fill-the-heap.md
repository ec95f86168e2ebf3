# Dropped scans ended their client

**How it showed.** 1,000 scans that `findFirst` dropped ended a client of 384 MB.

**Cause.** A scan takes whichever page comes first. So each left its slower pages on their way, and nothing bounded those.

**Fix.** The process counts the pages of all scans. Past 128 a scan asks only for the one that its caller waits for.

**Test.** `DroppedScansTest`.
