# A holder waited 30 s to send 5 KB

A model's test found it (`pressure/07`).

**How it showed.** Room for a holder's arguments came back after a second, but it slept on with its monitor.

**Cause.** `ArgumentRoom` woke only the first waiter. That one held nothing, so it had less room, and parked again.

**Fix.** The first awaited thread is woken too.

**Test.** `ArgumentRoomTest.anAwaitedThreadWakesThoughOneAheadOfItHasNoRoom`.
