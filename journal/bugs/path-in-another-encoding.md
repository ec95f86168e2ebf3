# A path whose name is not in the process's encoding came back as another

A model's reading of the value codecs gave this as a lead; a unit test then showed it.

- **How it showed.** A folder's listing can give a `Path` whose bytes are no text in the JVM's encoding. Its copy named another file, or could not be read.
- **Cause.** A path is stored as `toString()`, which replaces such bytes.
- **Fix.** A path that its own text does not give back is refused, before anything is acknowledged. The message says to use its URI.
- **Test.** `FidelityTest.aPathThatItsTextDoesNotNameIsRefused`, seen failing.
- **Cost.** Each path is parsed once more when it is written.
- **Left as it is.** By reading, a node whose locale cannot encode a saved path fails that load with an error, and loads it once its locale is put right.
