# A look at a small state with a vast text ended consoles and nodes (connect/08, connect/09)

A model's test found it.

- **How it showed.** A state of 3 MB had 107 million characters of JSON.
- **Cause.** The limit on the text took no heed of the heaps.
- **Fix.** A node writes one character for each 32 bytes of its heap at most. At the second level the request also has its sender's limit. A longer object gets an `error`.
- **Test.** Two tests of `LargeAnswersTest`.
- **Cost.** An object with over 16 million characters needs nodes of over 512 MB to be exported.
