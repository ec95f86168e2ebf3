package dev.weft.tests.differential.programs;

import dev.weft.Shared;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Callbacks that hand their own object to a helper, while a dock on another node runs them. */
public final class CallbackHelpers {
    private CallbackHelpers() {}

    @Shared
    public static class Dock {
        public synchronized void with(Consumer<String> action) {
            action.accept("dock");
        }

        public synchronized String report(Consumer<PrintWriter> header) {
            StringWriter text = new StringWriter();
            header.accept(new PrintWriter(text, true));
            return text.toString().trim();
        }
    }

    interface Marker {
        default void mark(Carrier carrier, String tag) {
            carrier.tags().add(tag);
        }
    }

    interface Namer {
        String name(Carrier carrier);
    }

    static class Base implements Marker {
        void tag(Carrier carrier, String tag) {
            carrier.tags().add(tag);
        }

        public String name(Carrier carrier) {
            return carrier.name();
        }
    }

    static int count(Carrier carrier) {
        return carrier.tags().size();
    }

    static final class Helper extends Base implements Namer {}

    @Shared
    public static class Carrier {
        private final List<String> tags = new ArrayList<>();

        List<String> tags() {
            return tags;
        }

        public String name() {
            return "acme";
        }

        public String tag(Dock dock) {
            dock.with(tag -> new Helper().tag(this, tag));
            return tags.toString();
        }

        public String mark(Dock dock) {
            dock.with(tag -> new Helper().mark(this, tag));
            return tags.toString();
        }

        public String report(Dock dock) {
            return dock.report(out -> out.println(new Helper().name(this)));
        }

        public String reportTags(Dock dock) {
            tags.add("read");
            return dock.report(out -> out.println(count(this)));
        }

        public String reportByAnInnerObject(Dock dock) {
            return dock.report(new Consumer<PrintWriter>() {
                @Override
                public void accept(PrintWriter out) {
                    out.println(count(Carrier.this));
                }
            });
        }

        public String tagBesideAWriter(Dock dock) {
            return dock.report(_ -> new Helper().tag(this, "lost")) + tags;
        }

        public String tagByWayOfAList(Dock dock) {
            dock.with(tag -> List.of(this).getFirst().tags().add(tag));
            return tags.toString();
        }

        List<String> copyOfTags() {
            return new ArrayList<>(tags);
        }

        public String changeAFreshResult(Dock dock) {
            return dock.report(out ->
                            out.println(List.of(this).getFirst().copyOfTags().add("own")))
                    + tags;
        }

        public String reportByAnInterface(Dock dock) {
            Namer namer = new Helper();
            return dock.report(out -> out.println(namer.name(this)));
        }
    }

    public static Object partByAnInheritedMethod(Run run) {
        return run.get(Carrier.class, 0).tag(run.get(Dock.class, 1));
    }

    public static Object partByAnInheritedDefault(Run run) {
        return run.get(Carrier.class, 0).mark(run.get(Dock.class, 1));
    }

    public static Object aWriterBesideAnInheritedMethod(Run run) {
        return run.get(Carrier.class, 0).report(run.get(Dock.class, 1));
    }

    public static Object aWriterBesideAnAbstractMethod(Run run) {
        return run.get(Carrier.class, 0).reportByAnInterface(run.get(Dock.class, 1));
    }

    public static Object aWriterBesideAHelperThatReads(Run run) {
        return run.get(Carrier.class, 0).reportTags(run.get(Dock.class, 1));
    }

    public static Object aWriterBesideAnInnerObjectsHelper(Run run) {
        return run.get(Carrier.class, 0).reportByAnInnerObject(run.get(Dock.class, 1));
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object aWriterBesideAHelperThatChanges(Run run) {
        return run.get(Carrier.class, 0).tagBesideAWriter(run.get(Dock.class, 1));
    }

    @Differs({"RefusedError", "only a copy"})
    public static Object partByWayOfAList(Run run) {
        return run.get(Carrier.class, 0).tagByWayOfAList(run.get(Dock.class, 1));
    }

    public static Object aResultThatIsNoPartMayBeChanged(Run run) {
        return run.get(Carrier.class, 0).changeAFreshResult(run.get(Dock.class, 1));
    }
}
