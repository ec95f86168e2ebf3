# Over HTTP enums and keys went by `toString`

Find `clients/03`. A model's test found it.

**How it showed.** `set(get())` turned one constant into another with the same label. A shared object as a key lost its key, and a `BitSet` came back empty.

**Cause.** Jackson 3 uses an enum's `toString` by default, falls back on it for any key, and leaves out the fields of JDK classes.

**Fix.** Enums go by name. A key is written as its value would be, or the result is an error. So is a JDK class that Jackson would write by its fields.

**Test.** `AppJsonTest`, `HttpApiTest.aSharedObjectIsItsKeyAlsoAsTheKeyOfAMap`.

**Cost.** HTTP callers that sent or read an enum's label must use its name. No speed was measured.
