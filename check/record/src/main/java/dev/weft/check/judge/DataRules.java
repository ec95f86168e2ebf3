package dev.weft.check.judge;

import dev.weft.check.record.Event;
import dev.weft.check.record.Ids;
import dev.weft.check.record.RecordFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Saved writes. Cells are judged a slice at a time, each in its own pass over the files, so that a longer record costs
 * time and little memory.
 */
final class DataRules {
    private final List<Path> files;
    private final Timeline timeline;
    private final Verdict verdict;
    private final IdSet survivors = new IdSet();

    DataRules(List<Path> files, Timeline timeline, Verdict verdict) {
        this.files = files;
        this.timeline = timeline;
        this.verdict = verdict;
    }

    void judge(int slices) throws IOException {
        boolean complete = true;
        for (int slice = 0; slice < slices; slice++) {
            for (CellHistory history : readSlice(slice, slices)) {
                complete &= history.finish(survivors);
            }
        }
        if (complete) {
            judgeCauses();
            for (Path file : files) {
                RecordFile.read(file, event -> {
                    if (event instanceof Event.Booked booked) {
                        judgeBooking(booked);
                    }
                });
            }
        }
    }

    private Collection<CellHistory> readSlice(int slice, int slices) throws IOException {
        Map<Integer, CellHistory> histories = new HashMap<>();
        Function<Integer, CellHistory> create = cell -> new CellHistory(cell, timeline, verdict);
        for (Path file : files) {
            Operation.read(file, op -> {
                for (Event.OfOperation event : op.events()) {
                    if (event instanceof Event.Saw saw && saw.cell() % slices == slice) {
                        histories.computeIfAbsent(saw.cell(), create).add(op, saw);
                    } else if (event instanceof Event.Swept swept && swept.cell() % slices == slice) {
                        histories.computeIfAbsent(swept.cell(), create).add(swept);
                    }
                }
            });
            RecordFile.read(file, event -> {
                if (event instanceof Event.Fed fed
                        && fed.type().endsWith("Cell")
                        && Integer.parseInt(fed.key()) % slices == slice) {
                    histories
                            .computeIfAbsent(Integer.parseInt(fed.key()), create)
                            .add(fed);
                }
            });
        }
        return histories.values();
    }

    private void judgeCauses() throws IOException {
        IdSet judged = new IdSet();
        for (Path file : files) {
            RecordFile.read(file, event -> {
                long[] journal = event instanceof Event.Saw saw ? saw.journal() : new long[0];
                for (int i = 0; i < journal.length; i += Event.Saw.ENTRY) {
                    if (survivors.contains(journal[i]) && judged.add(journal[i])) {
                        judgeCause(journal[i], "saw", journal[i + 1]);
                        judgeCause(journal[i], "followed", journal[i + 2]);
                    }
                }
            });
        }
    }

    private void judgeBooking(Event.Booked booked) {
        long left = IntStream.rangeClosed(1, booked.writes())
                .filter(step -> survivors.contains(Ids.write(booked.booking(), step)))
                .count();
        boolean isRight = switch (booked.fate()) {
            case OPEN -> left == 0 || left == booked.writes();
            case COMMITTED -> left == booked.writes();
            case UNDONE -> left == 0;
        };
        verdict.check(
                Rule.HOTKEY,
                isRight,
                () -> "%d of the %d writes of the %s booking %s survived"
                        .formatted(left, booked.writes(), booked.fate(), Ids.show(booked.booking())));
    }

    private void judgeCause(long write, String how, long cause) {
        if (cause != 0) {
            verdict.check(
                    Rule.CAUSE,
                    survivors.contains(cause),
                    () -> "write %s survived without %s, which it %s".formatted(Ids.show(write), Ids.show(cause), how));
        }
    }
}
