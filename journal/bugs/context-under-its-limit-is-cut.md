# A context under its limit lost entries, and the trace first (connect/14)

A model's test found it.

- **How it showed.** A traced call with 190 MDC entries of 7,600 bytes in all arrived with 186, and with no trace.
- **Cause.** `ContextCodec` counted the prefix that the carrier adds to each key. It drops the largest entries, and among short ones that is `traceparent`.
- **Fix.** The prefixes of the MDC and of baggage do not count. Past the limit the trace is still dropped by its size, as the manual says of every entry.
- **Test.** `ContextsTest.theCarriersPrefixesDoNotCountAgainstTheLimit`, seen failing.
- **Cost.** A context may take four more bytes for each entry on the wire.
