# Adding `@Atomic` shuts out running clients

Find `upkeep/04`, by a model's test. It is open, as `added-atomic`.

**How it showed.** After a roll adds `@Atomic` to a method, a running client's calls of it are refused until it restarts.

**Cause,** as the tester read it. The caller begins the transaction, by its own version of the class. The owner finds none, and refuses.

**Fix.** None was tried, since lost writes and wrong answers came first.

**Test.** A case of `EditedTransactionsTest` is expected to fail.
