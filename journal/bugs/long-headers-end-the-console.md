# Unfinished requests with long headers ended the console

Find `network/01`. A model's test found it.

**How it showed.** 239 connections with no token, each with a header of 370 KB, filled a heap of 512 MB.

**Cause.** The limits bounded each connection and their number, and the product of the two was 20 GB.

**Fix.** Heads are limited to 32 KiB, and `Crowd` bounds the bytes of all connections together. Past that it closes those that have waited longest, so a slow caller never makes
another wait. Callers with and without a token have separate shares. `Room` bounds the arguments of running calls in bytes too; it also frees the place of a thread
that never began, and a retry gets its call's state when the console is full.

**Test.** `HttpListenerTest.unfinishedHeadsAreBoundedOneByOneAndTogether`, `RoomTest`.

**Missed at first.** The decoder's line buffer never shrinks, and requests sent in a row are decoded ahead, so counting only the present request bounded nothing. All that a stranger
has sent counts until its connection ends.

**Cost.** Many large requests at once get 429.
