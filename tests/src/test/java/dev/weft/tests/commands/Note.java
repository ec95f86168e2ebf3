package dev.weft.tests.commands;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.List;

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
