package dev.weft.values.graph;

import java.util.Arrays;
import java.util.List;

/** The live objects that a state was written from or read into, by their numbers in it. Number 0 stands for the body. */
public interface ObjectTable {
    List<Object> objects();

    /** The array must not change afterwards. */
    static ObjectTable of(Object[] objects) {
        return () -> Arrays.asList(objects);
    }
}
