package dev.weft.thread.api;

import dev.weft.thread.state.Outcome;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of submissions. A part of the {@link Application}. */
public interface TaskRunning {
    /** For an application that has none. */
    TaskRunning NONE = new TaskRunning() {
        @Override
        public @Nullable Object run(Attempt attempt) {
            attempt.cannotRead("it runs no application");
            return null;
        }

        @Override
        public byte[] encode(Outcome outcome) {
            throw new IllegalStateException("no task has run");
        }
    };

    /** The whole of an attempt's thread. Unless it has told the attempt how it ends, that has failed. */
    @Nullable
    Object run(Attempt attempt) throws Exception;

    /** As the encoder of {@link Threading#start}, for whoever joins that thread by its own ID. */
    byte[] encode(Outcome outcome);

    /** For a tool that tries the application on what is stored. Reads the entry and saves it again, or throws what keeps it from that. */
    default LogEntry resave(LogEntry entry) {
        return entry;
    }

    /** One run of a task from the top. Its methods are for its own thread. */
    interface Attempt {
        String id();

        /** When the submission was made, by the cluster's clock. With the ID, it names the submission for ever. */
        long acceptedMillis();

        long ageMillis();

        /** The task, and then the steps that earlier attempts have finished. Pages are fetched as they are needed. */
        Iterator<LogEntry> log();

        /** The task is in the heap, and {@link #log} is not called again. */
        void loaded();

        /** Throws unless the thread is where a step may begin. On a node that is being drained, the attempt may end here. */
        void beforeStep(String name);

        /** Returns once it is saved. */
        void save(LogEntry step);

        /** This is the submission's outcome, unless the thread dies before its end. */
        void end(Ending ending);

        /** The task has not run, and is for another node. */
        void cannotRead(String why);
    }
}
