# A kept listener could not change a list that it had been given (partly open)

**Find:** by a model's test. Its name is `listeners-own-list`. 0.5.0 did not have it.

**How it showed.** A maker added to a list after `new Collector(list)` and before sending it, or sent it in a retry loop. The listener's `add` was refused.

**Cause.** [Any later load](kept-listener.md) of the variable counted as a use that could see the listener's change.

**Fix.** `LaterUses` passes over two kinds: a store or a call that gives no object, if it comes before the listener's variable is next used; and the same sending again, if only an exception leads back to it.

**Still open.** A maker that reads the variable after the sending is refused in all listeners of the class, even if it expects no change. No code shows what it expects. A loop that sends again without an exception also counts,
since it looks like one that gives several listeners one list.

**Tests.** `CallbackCopiesTest.aKeptListenerMayChangeAListThatItsMakerFilledBeforeSendingIt` and `orThatItsMakerWouldSendAgainOnlyAfterAnError`. `butNotOneThatItsMakerStillSeesInAnotherWay` keeps the guard. `norDoesOneMakersUseGuardAnothersList` is marked.

**Cost.** What the maker puts into the list in between is as unguarded as what it put in before; that is `kept-listener`.
