# A constructor's setting in a transient XML parser was lost

Find `objects/17`, by a model's test. What is left keeps the name `constructors-setting-is-lost`.

**How it showed.** A constructor forbade external DTDs in a transient `SAXParser`. After a load they were allowed, and nothing had been refused.

**Cause.** A constructor's changes are found by comparing what the field leads to. That walk stopped at most of the JDK's objects, and a parser keeps its settings in its parts.

**Fix.** It goes on through the classes of `java.xml`, and into a number format's symbols, a cookie store, an SSL context and an image's raster, so that constructor is refused like any other that configures a transient field.

**Tests.** `HiddenState.aSettingThatAConstructorMakesInATransientObject` and `aConstructorThatOnlyReadsASetting`.

**Cost.** A constructor that parses with such a field counts as changing it.

**Left.** This only lengthens a list. Native memory cannot be compared, and the other parts of the JDK's objects may belong to the whole process. To refuse every use of such an object would refuse constructors that only read it.

## Closed by the call, not the comparison

A call that is made only for its effect, on a JDK object that a comparison cannot see into, now counts as a change unless it is output, a read or scratch work (`TransientSites.isCommanded`). A name that is missing from that list costs a refusal.
The object is followed through locals, casts and getters, but not into a helper's parameter. The tests are `aSettingInNativeMemory` and `aSettingThatAConstructorsHelperMakes`.
