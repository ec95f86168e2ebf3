# A relative URI with a colon never loaded, or changed

Find `field/08`. A model's test found it.

**How it showed.** What `relativize` gave for `2027-01-07T10:30.log` was saved, and its object never loaded. `orders:batchGet` came back opaque.

**Cause.** A URI was written as its text, which for these does not parse as itself.

**Fix.** The writer parses the text, and adds the components if they differ. Old text that does not parse is read as a relative path. Old text that parses as another URI cannot be told from that one.

**Test.** `FidelityTest.aUriWhoseTextParsesOtherwiseComesBackAsItWas`.

**Cost.** One parse for each URI that is written.
