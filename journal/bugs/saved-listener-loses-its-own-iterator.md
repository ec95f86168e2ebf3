# A fix refused a listener of 0.5.0 its own iterator

A model's test found it (`rolled/02`), before that fix was released.

**How it showed.** After a roll, a saved `iterator::next` got `RefusedError` for good.

**Cause.** The [fix for kept listeners' iterators](kept-listener-advances-an-iterator.md) took each listed iterator for a part of the sender. But 0.5.0 lists them all.

**Fix.** An iterator that stands for a part is now listed twice. Both releases read that.

**Test.** `ReadCallbacksTest`.
