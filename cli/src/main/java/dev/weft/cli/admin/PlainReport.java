package dev.weft.cli.admin;

import dev.weft.cli.common.Console;
import dev.weft.weave.AppCode;
import dev.weft.weave.AppLoader;
import dev.weft.weave.plain.Verdict;
import java.util.List;

/** Says which of an application's shared classes are plain, and what stands in the way of the others. */
final class PlainReport {
    private record Json(List<Entry> classes) {}

    private record Entry(String name, boolean plain, List<Verdict.Reason> reasons) {}

    private final List<Verdict> verdicts;

    PlainReport(AppCode code) {
        verdicts = ((AppLoader) code.loader()).verdicts();
    }

    boolean areAllPlain() {
        return verdicts.stream().allMatch(Verdict::isPlain);
    }

    void printJson() {
        Console.printJson(new Json(verdicts.stream()
                .map(verdict -> new Entry(verdict.name(), verdict.isPlain(), verdict.reasons()))
                .toList()));
    }

    void print() {
        for (Verdict verdict : verdicts) {
            System.out.println(Console.plain(verdict.name()) + (verdict.isPlain() ? " is plain" : " is not plain"));
            verdict.reasons()
                    .forEach(reason -> System.out.println(
                            Console.plain("  " + reason.file() + ":" + reason.line() + ": " + reason.why())));
        }
        System.out.println(
                "Plain: " + verdicts.stream().filter(Verdict::isPlain).count() + " of " + verdicts.size()
                        + " shared classes. The proof does not cover edits of classes; check those with --dir and --beside.");
    }

    /** For a check that is about something else. */
    void warn() {
        verdicts.stream()
                .filter(verdict -> !verdict.isPlain())
                .forEach(verdict -> System.out.println("warning: " + Console.plain(verdict.name())
                        + " is not plain, so the known issues may touch it. For the lines, use --plain."));
    }
}
