package dev.weft.check.judge;

/** What the judge checks, and what it times for each. */
public enum Rule {
    P1("one holder at a time", ""),
    P2("re-entry never blocks", "untouched re-entry"),
    P3("an interrupt is raised once, within 200 ms", "interrupt to a reachable head"),
    P4("an interrupt is raised or the thread fails", "interrupt that ended in failure"),
    P5("saved writes survive, and are seen", ""),
    P6("callers hear of a failure within 5 s", "failure error"),
    P7("locks are freed only after fencing", ""),
    P8("a notified waiter wakes or fails", "untouched wake-up"),
    P9("saved writes survive a machine or power loss", ""),
    P10("an old or empty disk catches up first", ""),
    RESUMED("P3 holds also while the cluster recovers", "interrupt to a reachable head"),
    QUEUED("P6 holds also for callers that queue for locks", "failure error"),
    TOLD("nobody is told of a release that is then lost", ""),
    CAUSE("no write outlives what it saw or followed", ""),
    ATOMIC("a transaction counts whole and once, or not at all", ""),
    HOTKEY("so does one that passes a hot object on early", ""),
    PATCH("a large state that is saved in parts stays whole", ""),
    WITHIN("a deadline is raised once, and never early", ""),
    FORK("a child is cancelled once, and only for a cause", ""),
    TRYLOCK("tryLock runs its body once, or waits out its limit", ""),
    LIMITS("those three act within 200 ms of their time", "untouched one"),
    SUBMIT("no step runs twice, and no attempts overlap", ""),
    FEED("a feed gives saved states in order, and the last", ""),
    ZONE("every object serves again within 5 s of a zone's loss", "outage"),
    SLOW("a slow node is relieved of its shards within 10 s", "relief"),
    PROGRESS("untouched threads finish, and every lock is freed", ""),
    HEALTH("no healthy node is evicted", ""),
    RECORD("the record is complete", "");

    final String claim;
    final String timed;

    Rule(String claim, String timed) {
        this.claim = claim;
        this.timed = timed;
    }
}
