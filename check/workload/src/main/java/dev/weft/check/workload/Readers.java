package dev.weft.check.workload;

import dev.weft.check.record.Event;
import dev.weft.check.record.Load;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Follows classes by feeds while the faults come, and at the end compares what each reader has with a scan. No fault may fail a reader. */
final class Readers {
    /** A feed makes calls only while it is polled, so this keeps a reader a small part of the load. */
    private static final Duration PAUSE = Duration.ofMillis(200);

    private static final Duration POLL = Duration.ofMillis(15);
    private static final Duration CATCH_UP = Duration.ofSeconds(15);

    private Readers() {}

    static List<String> classes(Load load) {
        return load.hasPlain()
                ? List.of("GeneralCell", "Account", "Logbook", "Cell", "LargeCell")
                : List.of("GeneralCell", "Account", "Logbook");
    }

    /** A client that has been started again mostly goes on from its file, and otherwise begins anew. */
    static void follow(Session session, RandomGenerator random, String className) {
        Path file = session.load.folder().resolve(className + "." + session.load.lane() + Load.REPLICA_SUFFIX);
        try (Replica<?> replica = Replica.of(session, className, random.nextInt(3) == 0 ? null : file)) {
            for (int round = 0; !session.isStopping(); round++) {
                replica.poll(POLL);
                if (random.nextInt(8) == 0) {
                    replica.resume();
                }
                if (round % 10 == 0) {
                    replica.store(file);
                }
                Thread.sleep(PAUSE);
            }
        } catch (Throwable thrown) {
            session.record(new Event.ReaderThrew(className + ": " + thrown));
        }
    }

    /** Goes on from each file that a reader has left in the folder. */
    static void sweep(Session session) throws IOException {
        try (Stream<Path> files = Files.list(session.load.folder())) {
            for (Path file : files.filter(Load::isReplica).toList()) {
                String className = String.valueOf(file.getFileName()).split("\\.", 2)[0];
                try (Replica<?> replica = Replica.of(session, className, file)) {
                    replica.compareWithAScan(CATCH_UP);
                } catch (Throwable thrown) {
                    session.record(new Event.ReaderThrew(className + ": " + thrown));
                }
            }
        }
    }
}
