# Arguments of many small maps ended the console

Find `recheck/03`. A model's test found it.

**How it showed.** 22 waiting calls with 120,000 rows each filled a heap of 512 MB before any got 429.

**Cause.** The first bound counted a request's bytes, and its objects took over 20 times that.

**Fix.** `Room` goes by an estimate from the count of values, and is asked before the arguments are made.

**Test.** `HttpApiTest.argumentsThatOutgrowTheirTextAreRefusedBeforeTheyFillTheHeap`.

**Cost.** Requests with very many values get 429 sooner. No speed was measured.
