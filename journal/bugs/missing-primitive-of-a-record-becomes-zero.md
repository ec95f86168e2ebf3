# A record argument that lacked a number was saved with 0

Finds `clients/02` and half of `review/04`. A model's test found it.

**How it showed.** `{"lane": "north"}` set a price to 0. A number passed for a `Date` or a `Month`, equal keys of a map merged, and `-0.0` lost its sign.

**Cause.** In Jackson 3 an absent property never meets `FAIL_ON_NULL_FOR_PRIMITIVES`. Keys had Jackson's own, looser readers, and arguments were read from a tree that had already made each fraction a decimal.

**Fix.** A record's primitives are required. Keys are read by the rules for values, and a map with fewer entries than its text is refused. Arguments are read from the body's text.

**Test.** `AppJsonTest`.

**Cost.** A `Date` must be an instant such as `2027-02-03T00:00:00Z`. `Calendar` and the subclasses of `Date` are refused as arguments.
