# `weft get` showed some characters as question marks (reports/05)

A model's test found it.

- **How it showed.** Without `--json`, the characters from U+007F to U+009F of a saved text came out as `?`.
- **Cause.** Gson does not escape them when it indents the nodes' JSON, and `Console.plain` then replaced them.
- **Fix.** `GetCommand` escapes each control character.
- **Test.** `SavedStateViewsTest.getEscapesControlCharacters`, seen failing.
- **Cost.** None.
