# A new class with a renamed class's old name shared its objects

Find `tools/06`, by a model's test.

**How it showed.** `Weft.get(Account.class, ...).reset()` ran `OldAccount.reset` on the old object.

**Cause.** Both classes had the stored name `Account`, and nothing checked for that.

**Fix.** `FormerNames.maybeClash` finds a former name that is a present class's, or that two classes claim. Such an application does not load. Under the agent, its first use of a shared class is refused.

**Test.** `RenameClashTest`.

**Cost.** A stale class file under the old name stops the application until it is deleted.
