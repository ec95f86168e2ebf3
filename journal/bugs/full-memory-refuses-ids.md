# A full memory refused a transaction with an ID that only deleted

A model's test found it.

- **How it showed.** `atomically(id, delete)` threw `RefusedError`.
- **Cause.** The ID's record counted as a new object.
- **Fix.** A record of up to 1 KB may use half of the reserve for slight growth. The other half stays for counters.
- **Test.** `FullMemoryCallsTest.aTransactionWithAnIdMayDeleteAndWriteWhatAddsNothing`.
- **Cost.** The reserve is bounded: once such records have used 1 MB more than their transactions freed, they are refused again.
