# Libraries' singletons were duplicated

Find `field/07`. A model's test found it.

**How it showed.** A copy of org.json's `NULL`, Scala's `Nil` or Jackson's empty pointer was not the constant, so an empty list was not empty.

**Cause.** A constant with `equals` was named only if a `==` was seen beside it, and one with cache fields never.

**Fix.** A constant without fields is always named, unless it is a record. So is a library's constant that its own class compares with `==`, if it is made of literals and its only other fields are caches. An existing test showed that my first idea of a cache let a counter through; a cache is now a field that only a getter assigns, on finding it null or zero. A copy that 0.2.0 saved stays a copy. Protobuf's default instances are still copied.

**Test.** `FidelityTest.aLibrarysSingletonsStayThemselves`.

**Cost.** None known.
