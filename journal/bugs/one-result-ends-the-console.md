# One small result ended the console

Find `clients/04`. A model's test found it.

**How it showed.** A route of 30 legs, each held twice, was 50 GB as JSON.

**Cause.** The whole text was built before its size was tested.

**Fix.** `AppJson.write` stops at 1 MiB.

**Test.** `AppJsonTest.aResultThatJsonCannotHoldIsAnErrorOfACallThatSucceeded`.

**Cost.** A larger result gets `resultError`. No speed was measured.
