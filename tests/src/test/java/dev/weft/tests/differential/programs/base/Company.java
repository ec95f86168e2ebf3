package dev.weft.tests.differential.programs.base;

import java.util.ArrayList;
import java.util.List;

/** The superclass of a shared class and of a plain one. */
public abstract class Company {
    private final List<String> log = new ArrayList<>();

    protected void stamp(List<String> notes) {
        notes.add("stamp" + log.size());
    }

    protected List<String> log() {
        return log;
    }
}
