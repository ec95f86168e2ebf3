package dev.weft.tests.harness;

import dev.weft.Shared;
import dev.weft.Weft;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** A shared counter that also runs a test's code on its node. */
@Shared
public class Box {
    private long count;

    /** Code that travels to a box. */
    public interface Code<T> extends Serializable {
        T run() throws Exception;
    }

    public static Box fresh() {
        return Weft.get(Box.class, UUID.randomUUID().toString());
    }

    /** Fresh boxes, each on another node. */
    public static List<Box> apart(int count) {
        Map<String, Box> byNode = new LinkedHashMap<>();
        while (byNode.size() < count) {
            Box box = fresh();
            byNode.putIfAbsent(box.node(), box);
        }
        return new ArrayList<>(byNode.values());
    }

    /** A fresh box on the same node. */
    public static Box beside(Box other) {
        String node = other.node();
        return Stream.generate(Box::fresh)
                .filter(box -> box.node().equals(node))
                .findFirst()
                .orElseThrow();
    }

    /** Runs the code at the end of a chain of calls through the boxes, taking no locks. */
    public static <T> T through(List<Box> boxes, Code<T> code) throws Exception {
        if (boxes.isEmpty()) {
            return code.run();
        }
        List<Box> rest = new ArrayList<>(boxes.subList(1, boxes.size()));
        return boxes.getFirst().call(() -> through(rest, code));
    }

    public String node() {
        return Weft.nodeName();
    }

    public <T> T call(Code<T> code) throws Exception {
        return code.run();
    }

    public synchronized <T> T locked(Code<T> code) throws Exception {
        return code.run();
    }

    public synchronized long count() {
        return count;
    }

    public synchronized long add(long amount) {
        count += amount;
        notifyAll();
        return count;
    }

    public synchronized long awaitCount(long least) throws InterruptedException {
        while (count < least) {
            wait();
        }
        return count;
    }
}
