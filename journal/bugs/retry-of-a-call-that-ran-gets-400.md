# A retry over HTTP made its arguments again

Find `connect/02`. A model's test found it.

**How it showed.** A record that checks its own date made the retry of a booking get 400. A constructor that charges an account did so at each retry.

**Cause.** The request was parsed, with its arguments, before its claim was looked at.

**Fix.** The digest comes from the JSON alone, and a key that is claimed is answered from its claim.

**Test.** `HttpApiTest.aRetryMakesNoArguments`.

**Left.** Two first requests that race both make their arguments, since a bad one must be refused before the key is used up.

**Cost.** Each start asks the cluster once more.
