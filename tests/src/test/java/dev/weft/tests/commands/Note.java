package dev.weft.tests.commands;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** A program that writes to a shared object, or reads it, and exits with the code that it is given. */
@Shared
public class Note {
    private String text = "";

    synchronized String append(String more) {
        text += more;
        return text;
    }

    public static void main(String[] args) {
        System.out.println("note=" + Weft.get(Note.class, "the").append(args[0]));
        if (args.length > 1) {
            System.exit(Integer.parseInt(args[1]));
        }
    }

    /** Writes in a shutdown hook, which takes its time. It ends by SIGTERM, or else as its argument says. */
    public static class LastWords {
        void main(String[] args) throws Exception {
            Note note = Weft.get(Note.class, "last words " + args[0]);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                try {
                    note.append("good");
                    Thread.sleep(500);
                    System.out.println(Weft.start(() -> note.append("bye")).join());
                } catch (InterruptedException | ExecutionException e) {
                    throw new AssertionError(e);
                }
            }));
            System.out.println("running");
            switch (args[0]) {
                case "return" -> {}
                case "exit" ->
                    Weft.start(() -> {
                                System.exit(7);
                                return null;
                            })
                            .join();
                default -> Thread.currentThread().join();
            }
        }
    }

    /** An instance main method, which leaves its last words to a thread that outlives it. */
    static class Echo {
        void main(String[] args) {
            Thread main = Thread.currentThread();
            new Thread(() -> {
                        while (main.isAlive()) {
                            Thread.onSpinWait();
                        }
                        System.out.println(List.of(args));
                    })
                    .start();
            if (args.length == 0) {
                throw new IllegalStateException("nothing to echo");
            }
        }
    }
}
