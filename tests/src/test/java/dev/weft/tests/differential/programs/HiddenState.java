package dev.weft.tests.differential.programs;

import com.google.common.collect.ForwardingSet;
import com.google.errorprone.annotations.concurrent.LazyInit;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.KnownBug;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import javax.xml.XMLConstants;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParser;
import javax.xml.parsers.SAXParserFactory;
import org.joda.time.DateTime;
import org.joda.time.DateTimeZone;
import org.xml.sax.SAXException;

/** Libraries' objects with caches and settings that the application cannot see. */
public final class HiddenState {
    private HiddenState() {}

    /** Like Guava 33.4's {@code ConcurrentHashMultiset}, it writes its own fields, and caches a wrapper of a view. */
    static final class Tally implements Serializable {
        private static final long serialVersionUID = 1;
        private final transient Map<String, Integer> counts = new ConcurrentHashMap<>();

        @LazyInit
        private transient Set<String> elementSet;

        void add(String element) {
            counts.merge(element, 1, Integer::sum);
        }

        Set<String> elementSet() {
            if (elementSet == null) {
                Set<String> keys = counts.keySet();
                elementSet = new ForwardingSet<>() {
                    @Override
                    protected Set<String> delegate() {
                        return keys;
                    }
                };
            }
            return elementSet;
        }

        private void writeObject(ObjectOutputStream out) throws IOException {
            out.writeObject(counts);
        }
    }

    @Shared
    static class Depot {
        private final Tally visits = new Tally();

        synchronized void visit(String truck) {
            visits.add(truck);
        }

        synchronized int trucks() {
            return visits.elementSet().size();
        }
    }

    @KnownBug(value = "cached-view-is-refused", failsWith = "cannot save .*Depot.visits.elementSet.*live view")
    public static Object aReadThatCachesAView(Run run) {
        Depot depot = run.get(Depot.class);
        depot.visit("truck " + run.round());
        return depot.trucks();
    }

    private static DateTime opening(int month) {
        return new DateTime(2027, month, 1, 8, 0, DateTimeZone.forID("Europe/Berlin"));
    }

    @Shared
    static class Order {
        DateTime due;

        synchronized void plan() {
            due = opening(1);
        }
    }

    @Shared
    static class Calendar {
        String show(int month) {
            return opening(month).toString();
        }
    }

    /** Joda has one instance of each zone in a process, and that caches its offsets. */
    @KnownBug(value = "pooled-value-is-claimed", failsWith = "CachedDateTimeZone\\$Info.* may not be changed here")
    public static Object datesInAZoneThatOtherObjectsKeep(Run run) {
        run.get(Order.class, 0).plan();
        run.get(Order.class, 3).plan();
        return IntStream.rangeClosed(1, 12)
                .mapToObj(run.get(Calendar.class)::show)
                .toList();
    }

    private static SAXParser parser() {
        try {
            return SAXParserFactory.newDefaultInstance().newSAXParser();
        } catch (ParserConfigurationException | SAXException e) {
            throw new IllegalStateException(e);
        }
    }

    @Shared
    static class Inbox {
        private final transient SAXParser xml = parser();

        Inbox() throws SAXException {
            xml.setProperty(XMLConstants.ACCESS_EXTERNAL_DTD, "");
        }

        synchronized Object protocols() throws SAXException {
            return xml.getProperty(XMLConstants.ACCESS_EXTERNAL_DTD);
        }
    }

    /** The setting must outlast a load, unless the class is refused from the start. */
    @KnownBug(value = "constructors-setting-is-lost", failsWith = "but was: \"allowed: \\[all]\"")
    public static Object aSettingThatAConstructorMakesInATransientObject(Run run) throws SAXException {
        try {
            return "allowed: [" + run.get(Inbox.class).protocols() + "]";
        } catch (RefusedError e) {
            return Weft.exists(Inbox.class, run.key(0)) ? "locked out" : "allowed: []";
        }
    }
}
