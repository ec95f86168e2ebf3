# A fix lent an inner class that is only data

A model's test found it (`rolled/04`), before that fix was released.

**How it showed.** A callee's change to its argument landed in its caller's state.

**Cause.** The [fix for inner listeners](inner-object-without-its-outer-one.md) took every member class that is not static for a callback.

**Fix.** One with no outer object and no interface is data again.

**Test.** `CallingBack.anInnerObjectThatIsOnlyDataIsCopied`.
