package dev.weft.bench.load;

/** Results for tests outside this package. */
public final class Results {
    private Results() {}

    /** Ten seconds in which every plan took the same time. */
    public static StepResult steady(int plans, long millis) {
        StepResult result = new StepResult(new Step(plans / 10.0, 0, 10_000_000_000L, new long[0]));
        for (int i = 0; i < plans; i++) {
            result.whole.add(millis * 1_000_000);
            result.due[i % result.due.length]++;
        }
        result.finished = plans;
        result.meanLive = 7;
        return result;
    }
}
