package dev.weft.check.judge;

import dev.weft.check.record.Fault;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The threads that {@code weft drain} has named as it failed them, since they could not move. It excuses nothing else. */
final class Stayers {
    private static final Pattern ERROR =
            Pattern.compile("thread (\\S+) failed: the drain of (\\S+) reached its deadline");

    private final Map<String, Fault> byThread = new HashMap<>();

    Stayers(List<Fault> faults) {
        for (Fault fault : faults) {
            if (isOne(fault)) {
                for (String id : fault.remark().substring(Fault.STAYED.length()).split(" ", -1)) {
                    byThread.put(id, fault);
                }
            }
        }
    }

    static boolean isOne(Fault fault) {
        return fault.remark().startsWith(Fault.STAYED);
    }

    /** A drain that names one of these is wrong. */
    private static boolean canMove(Operation op) {
        return switch (op.began().kind()) {
            case PLAN, PROBE -> true;
            case WAIT -> op.began().detail().startsWith("movable");
            default -> false;
        };
    }

    /** Whether the operation has failed with such a thread, by that drain. */
    boolean explain(Operation op) {
        if (byThread.isEmpty() || !op.failed() || canMove(op)) {
            return false;
        }
        Matcher error = ERROR.matcher(op.ended().error());
        Fault drain = error.find() ? byThread.get(error.group(1)) : null;
        return drain != null && drain.hits(error.group(2));
    }
}
