# A callback that only read left an object half constructed

Find `recheck/22`, a bug of the fix for `threads/11`. A model's test found it.

**How it showed.** Another object called back into one under construction and went through a list. The constructor's thread then failed, and the object's later final fields stayed null for good.

**Cause.** That fix saved the object whenever the callback had reached a part, which is not the same as changing it.

**Fix.** The state is compared before and after such a call, and is saved only if it differs or a field was assigned.

**Test.** `MakingTest.aCallbackThatOnlyReadsLeavesNoHalfConstructedObject`.

**Cost.** Each call into an object under construction encodes it up to twice more.
