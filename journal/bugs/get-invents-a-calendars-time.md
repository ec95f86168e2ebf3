# `weft get` showed a time that the object never has

Find `tools4/03`, by a model's test. It is a gap in the fix of [look-invents-a-value](look-invents-a-value.md).

- **How it showed.** An added field took its default from `new GregorianCalendar()`. `weft get` showed a time, and the object then got another.
- **Cause.** `Draws` did not know that constructor. The second run of the initialiser came within the same millisecond, so it missed any clock that `Draws` cannot see.
- **Fix.** `Draws` knows the constructors that take no date. Once for each initialiser, a further run waits for the clock to tick, and a difference marks the field as drawn for all objects.
- **Test.** `SavedStateViewsTest.noLookShowsAValueThatAnAddedFieldNeverHas`, with a calendar and a clock behind an interface.
- **Cost.** Up to a millisecond, once for each added field and node.
- **Left.** By the code, a clock that is coarser than a millisecond and hidden behind an interface is still missed.
