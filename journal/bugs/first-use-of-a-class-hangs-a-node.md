# The first use of a class hung an object

Find `core5/09`, by a model's test.

- **How it showed.** With no fault, a holder and some readers were the first on their node to use a class whose initialiser made a `ThreadLocal`. The object hung, and so did every thread there that needed the class.
- **Cause.** The initialiser was waiting in the runtime for a save, so it was not among the active threads when a saver froze the object. The saver waited for a thread that waited for the class. It [lets initialisers go on](initialiser-freezes-an-object.md), but knew only of the active ones. This one woke, and was kept out.
- **Fix.** A saver also lists and arms each initialiser that has a frame in the object, active or not.
- **Not taken.** The tester proposed to list the threads anew in each round. A thread that is not running at the freeze cannot begin an initialiser in the object afterwards, so one list is enough. It also arms the initialiser before that is let go.
- **Test.** `MidwayTest.aSaveLetsAStaticInitialiserEndThatWasWaitingForAnEarlierSave`, seen failing. It tries the race 80 times. The find's script hung in rounds 16, 5 and 2 before the fix. Initialisers that print, lock, sleep, nest, fill a map or change a part held for 25 rounds each after it.
- **A failed attempt.** A test that paused the backups to arrange the race passed without the fix, and was dropped.
- **Cost.** While any initialiser runs on the node, a freeze beside other active threads passes over the object's frames.
