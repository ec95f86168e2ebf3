# Each cancelled `setOnEnd` left a wake-up for as long as its thread lived

Find `stress/07`, by a model's test.

**How it showed.** 200 pooled threads that set and cancelled such a timer left one stored key and one open join for each job.

**Cause.** Each `setOnEnd` kept a new wake-up, and only the thread's end removed it.

**Fix.** The table lists a wake-up for each thread, which later timers share. That alone would still leak with a new object for each job. So the wake-up also has a time:
after 10 s it lapses, and the object keeps another, for a day, only if a timer still awaits the thread. Keys from 0.2.0 have the time 0, so they lapse at once, which clears up what had leaked.
A lapse alone would not do either: a busy object nearly always awaits its pool's thread, and would renew at each visit.

**Tests.** `TimerOwnerTest.theCancelledTimersOfALivingThreadShareOneWakeUpWhichLapses`, `TimerSchedulerTest.theWatchOfALivingThreadLapses`.

**Cost.** A thread that outlives its `setOnEnd` by 10 s costs one more visit and save, and a thread's end always costs a save. The layout of keys and tables is the same. Wake-ups by the clock still outlast a deleted object by up to a day.
