# Over HTTP a number became a record, and a time lost its zone

Find `connect/03`. A model's test found it.

**How it showed.** `500` went through `Money(double)` and saved 50,000 cents. A `ZonedDateTime` came back with only its offset, and a `Path` as a URL in the console's folder.

**Cause.** Jackson takes a constructor of one scalar for a conversion, and has lossy writers for some JDK types.

**Fix.** A record or a class is read only from an object. Hiding scalar constructors from Jackson, as the find proposed, changed nothing for records. Zones and paths are written whole, and subclasses whose own fields would be lost give `resultError`.

**Test.** `AppJsonTest`.

**Cost.** A `ZonedDateTime` result that has a region ends in `[Europe/Berlin]`.
