# A home-made list lost its other fields in an HTTP result (connect/07)

A model's test found it.

- **How it showed.** A page that extends `AbstractList` came without its total.
- **Cause.** Jackson writes a collection as its elements, and reflection does not tell which fields hold those.
- **Fix.** `ExtraFields` follows the code behind the JDK's interfaces. A field that none of it reads is data of its own, and the result gets `resultError`.
- **Test.** `HttpValuesTest.aListOfTheApplicationsKeepsItsOtherFields`, which was marked as expected to fail, and `JsonWritingTest`.
- **Cost.** Such a method must return a record. A field that the elements' code reads too, such as an offset, is still left out. Of about 800 collection classes in eight libraries, eight are newly refused, such as Kotlin's `withDefault` maps.
- **Not chosen.** Refusing every home-made collection would refuse Kotlin's, Guava's and fastutil's.
