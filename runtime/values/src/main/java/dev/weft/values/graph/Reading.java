package dev.weft.values.graph;

import dev.weft.values.format.ValueException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a graph is read for, which decides what may be refused. */
enum Reading {
    /** Arguments or a result. Whatever goes wrong is refused. */
    CALL,

    /** A state that is about to be saved. It is refused only if one of its hooks for Java's serialisation throws. */
    TRIAL,

    /** As a load, but none of the application's initialisers and hooks runs. */
    BARE,

    /** A saved state. Its values are never a reason to refuse it. */
    LOAD;

    private static final Logger LOG = LoggerFactory.getLogger(Reading.class);

    static void warn(ValueException failure) {
        LOG.warn("An object was loaded with all its saved fields, although {}", failure.getMessage());
    }
}
