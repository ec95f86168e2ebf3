package dev.weft.check;

import dev.weft.check.judge.Verdict;

/** How a check ends. */
enum Result {
    PASSED(0),
    FAILED(1),
    /** Nothing was violated, but not every promise was put to the test. */
    PARTIAL(3);

    final int exitCode;

    Result(int exitCode) {
        this.exitCode = exitCode;
    }

    static Result of(Verdict verdict) {
        if (!verdict.broken().isEmpty()) {
            return FAILED;
        }
        return verdict.untried().isEmpty() ? PASSED : PARTIAL;
    }

    String describe(Verdict verdict, long seed) {
        return this + " with seed " + seed
                + (this == PARTIAL ? ": nothing was violated, but " + verdict.untried() + " went untried" : "")
                + (verdict.doubts() > 0 ? "; cases excused without proof: " + verdict.doubts() : "");
    }
}
