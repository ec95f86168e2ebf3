package dev.weft.survey;

import dev.weft.inspect.CallTime;
import dev.weft.inspect.MethodName;
import dev.weft.inspect.Query;
import dev.weft.inspect.RecentCalls;
import dev.weft.survey.Survey.From;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;

/**
 * Where the time of the last minutes' calls went.
 *
 * @param by the part of their time that the lists are ranked by
 * @param methods first those whose calls have taken the most in all
 * @param busiest the objects that have taken a large share of a method's time, first those that have taken the most
 * @param slowest at most one call for each method of each object
 */
public record SlowCalls(
        String by, int minutes, List<Method> methods, List<Busy> busiest, List<Call> slowest, Coverage coverage)
        implements TimeReport {
    /** The least share for which an object is listed. */
    private static final int BUSY_PERCENT = 5;

    private record Target(MethodName method, String key) {}

    /** A {@link CallTime}, in milliseconds. */
    public record Millis(double total, double own, double onward, double lock, double waiting) {
        static Millis of(CallTime sum, long calls) {
            return new Millis(
                    toMillis(sum.total() / calls),
                    toMillis(sum.own() / calls),
                    toMillis(sum.onward() / calls),
                    toMillis(sum.lock() / calls),
                    toMillis(sum.waiting() / calls));
        }
    }

    /**
     * One method on all members.
     *
     * @param longestMillis the most that one call took, by the rank
     * @param longestKey the key of that call's object
     */
    public record Method(
            String type, String method, long calls, Millis meanMillis, double longestMillis, String longestKey) {}

    /**
     * One method of one object.
     *
     * @param calls may leave some out, if the method has run in many objects
     * @param percent its share of the method's time, by the rank
     */
    public record Busy(String type, String key, String method, long calls, long percent, Millis meanMillis) {}

    /** One call, which ended that long ago. */
    public record Call(
            String type, String key, String method, String thread, String member, Millis millis, long agoMillis) {}

    public static SlowCalls of(Survey survey, CallTime.Rank by, int minutes, int limit) throws InterruptedException {
        ThreadList.requireLimit(limit);
        requireMinutes(minutes);
        List<From<RecentCalls>> answers = survey.askAll(new Query.Recent(minutes, by), RecentCalls::read);
        Map<MethodName, RecentCalls.Method> sums = new HashMap<>();
        for (From<RecentCalls> answer : answers) {
            answer.row().methods().forEach(method -> sums.merge(method.name(), method, RecentCalls.Method::plus));
        }
        return new SlowCalls(
                by.toString(),
                minutes,
                methods(sums, by, limit),
                busiest(answers, sums, by, limit),
                slowest(survey, answers, by, minutes, limit),
                survey.coverage());
    }

    static void requireMinutes(int minutes) {
        if (minutes < 1 || minutes > RecentCalls.MINUTES) {
            throw new IllegalArgumentException("minutes takes 1 to " + RecentCalls.MINUTES + ", not " + minutes);
        }
    }

    private static List<Method> methods(Map<MethodName, RecentCalls.Method> sums, CallTime.Rank by, int limit) {
        return sums.values().stream()
                .filter(method -> method.sum().get(by) > 0)
                .sorted(Comparator.comparingLong(method -> -method.sum().get(by)))
                .limit(limit)
                .map(method -> new Method(
                        method.name().type(),
                        method.name().method(),
                        method.calls(),
                        Millis.of(method.sum(), method.calls()),
                        toMillis(method.longestNanos()),
                        method.longestKey()))
                .toList();
    }

    private static List<Busy> busiest(
            List<From<RecentCalls>> answers, Map<MethodName, RecentCalls.Method> sums, CallTime.Rank by, int limit) {
        Map<Target, RecentCalls.Key> keys = new HashMap<>();
        for (From<RecentCalls> answer : answers) {
            for (RecentCalls.Method method : answer.row().methods()) {
                method.busiest()
                        .forEach(key -> keys.merge(new Target(method.name(), key.key()), key, RecentCalls.Key::plus));
            }
        }
        return keys.entrySet().stream()
                .sorted(Comparator.comparingLong(
                        entry -> -entry.getValue().sum().get(by)))
                .map(entry ->
                        busy(Objects.requireNonNull(sums.get(entry.getKey().method())), entry.getValue(), by))
                .filter(busy -> busy.percent() >= BUSY_PERCENT)
                .limit(limit)
                .toList();
    }

    private static Busy busy(RecentCalls.Method method, RecentCalls.Key key, CallTime.Rank by) {
        long percent =
                Math.round(100.0 * key.sum().get(by) / Math.max(1, method.sum().get(by)));
        return new Busy(
                method.name().type(),
                key.key(),
                method.name().method(),
                key.calls(),
                percent,
                Millis.of(key.sum(), key.calls()));
    }

    private static List<Call> slowest(
            Survey survey, List<From<RecentCalls>> answers, CallTime.Rank by, int minutes, int limit) {
        Comparator<From<RecentCalls.Call>> slowestFirst =
                Comparator.comparingLong(call -> -call.row().time().get(by));
        Map<Target, From<RecentCalls.Call>> slowest = new HashMap<>();
        for (From<RecentCalls> answer : answers) {
            for (RecentCalls.Call call : answer.row().slowest()) {
                if (call.agoMillis() > TimeUnit.MINUTES.toMillis(minutes)) {
                    continue; // a member gives each of its minutes that reaches into the period
                }
                slowest.merge(
                        new Target(call.method(), call.key()),
                        new From<>(answer.member(), call),
                        BinaryOperator.minBy(slowestFirst));
            }
        }
        return slowest.values().stream()
                .sorted(slowestFirst)
                .limit(limit)
                .map(found -> call(found.row(), survey.nameOf(found.member())))
                .toList();
    }

    private static Call call(RecentCalls.Call call, String member) {
        return new Call(
                call.method().type(),
                call.key(),
                call.method().method(),
                call.thread().toString(),
                member,
                Millis.of(call.time(), 1),
                call.agoMillis());
    }

    /** To the microsecond. */
    private static double toMillis(long nanos) {
        return Math.round(nanos / 1e3) / 1e3;
    }
}
