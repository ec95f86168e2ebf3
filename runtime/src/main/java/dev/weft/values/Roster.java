package dev.weft.values;

import java.util.List;

/** The live objects that a state was written from or read into, by their numbers in it. Number 0 stands for the body. */
public interface Roster {
    List<Object> objects();
}
