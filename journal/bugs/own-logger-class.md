# A logger of the application's own class was saved by name

Find `field/21`. A model's test found it.

**How it showed.** A field of a class that implements SLF4J's `Logger` was saved, and the object never loaded.

**Cause.** Every implementation of the interface was written as its name.

**Fix.** Only the loggers of SLF4J's provider are, and the writer checks that the factory gives that class back. Any other is an ordinary object, for the write barrier too. In a state of 0.2.0 such a field gets a new logger from its constructor without arguments, or null; its contents were never saved.

My first version asked the factory about each class. The write barrier asks that question, and the factory's initialiser passes the barrier, so it recursed without end. The class's package decides instead.

**Test.** `FidelityTest.onlyALoggerThatItsNameGivesBackIsSavedByName`, `Loads.aLoggerOfTheApplicationsOwn`.

**Cost.** Such a logger is refused if it holds something that cannot be saved.
