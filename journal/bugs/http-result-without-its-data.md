# An HTTP result lacked its data (connect3/05)

A model's test found it.

- **How it showed.** A Guava `Multimap` was answered as `{}`, and a subclass of `ArrayList` without its own fields, both as succeeded.
- **Cause.** Jackson leaves out transient fields, where libraries' collections keep their data, and writes a collection as its elements alone.
- **Fix.** Both get `resultError`. The first goes by the rule that Weft's copies use for saved transient fields.
- **Test.** `AppJsonTest.aResultWhoseDataJacksonWouldLeaveOutIsRefused`, seen failing.
- **Cost.** A subclass of a JDK collection whose field is only a setting, such as a cache's limit, gets `resultError` too. Return a copy of it.
