package dev.weft.tests.differential.programs;

import com.google.common.collect.ForwardingSet;
import com.google.errorprone.annotations.concurrent.LazyInit;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.differential.Differs;
import dev.weft.tests.differential.Run;
import dev.weft.tests.harness.KnownBug;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.text.NumberFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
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

    public static Object aReadThatCachesAView(Run run) {
        Depot depot = run.get(Depot.class);
        depot.visit("truck " + run.round());
        int before = depot.trucks();
        depot.visit("van " + run.round());
        return List.of(before, depot.trucks());
    }

    static final class Slot implements Comparable<Slot> {
        int hour;

        Slot(int hour) {
            this.hour = hour;
        }

        @Override
        public int compareTo(Slot other) {
            return Integer.compare(hour, other.hour);
        }
    }

    record Lane(String name) {
        @Override
        public int hashCode() {
            CRC32 sum = new CRC32();
            sum.update(name.getBytes(StandardCharsets.UTF_8));
            return (int) sum.getValue();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Lane lane && lane.name.equals(name);
        }
    }

    /** Each of its saves hashes its lanes and compares its slots. */
    @Shared
    static class Yard {
        private final Lane[] lanes = new Lane[8];
        private final List<Slot> slots = new ArrayList<>();
        volatile int looks;

        synchronized void book(String name, int hour) {
            lanes[new Lane(name).hashCode() & 7] = new Lane(name);
            slots.add(-1 - Collections.binarySearch(slots, new Slot(hour)), new Slot(hour));
        }

        synchronized String delay() {
            slots.forEach(slot -> slot.hour++);
            return Arrays.toString(lanes)
                    + slots.stream().map(slot -> slot.hour).toList();
        }

        int look() {
            looks = lanes.length;
            return looks;
        }
    }

    public static Object aHomeMadeTableAndASortedList(Run run) {
        Yard yard = run.get(Yard.class);
        for (int i = 3; i > 0; i--) {
            yard.book("lane " + i, 100 * run.round() + 10 * i);
        }
        return yard.look() + yard.delay();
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
    public static Object aSettingThatAConstructorMakesInATransientObject(Run run) throws SAXException {
        try {
            return "allowed: [" + run.get(Inbox.class).protocols() + "]";
        } catch (RefusedError e) {
            return Weft.exists(Inbox.class, run.key(0)) ? "locked out" : "allowed: []";
        }
    }

    @Shared
    static class Till {
        private final transient NumberFormat prices = NumberFormat.getCurrencyInstance(Locale.US);

        Till() {
            prices.setCurrency(Currency.getInstance("NOK"));
        }

        synchronized String currency() {
            return prices.getCurrency().getCurrencyCode();
        }
    }

    public static Object aSettingThatATransientObjectPassesOnToItsPart(Run run) {
        try {
            return run.get(Till.class).currency();
        } catch (RefusedError e) {
            return Weft.exists(Till.class, run.key(0)) ? "locked out" : "NOK";
        }
    }

    @Shared
    static class Packer {
        private final transient Deflater zip = new Deflater();

        Packer() {
            zip.setDictionary(new byte[] {7});
        }

        synchronized boolean hasDictionary() {
            return zip.getAdler() != 1;
        }
    }

    public static Object aSettingInNativeMemory(Run run) {
        try {
            return "dictionary: " + run.get(Packer.class).hasDictionary();
        } catch (RefusedError e) {
            return Weft.exists(Packer.class, run.key(0)) ? "locked out" : "dictionary: true";
        }
    }

    @Shared
    static class Reader {
        private final transient SAXParser xml = parser();
        private final boolean validates = xml.isValidating();
        private final transient NumberFormat prices = NumberFormat.getCurrencyInstance(Locale.US);
        private final String code = prices.getCurrency().getCurrencyCode();

        synchronized boolean agrees() {
            return validates == xml.isValidating()
                    && code.equals(prices.getCurrency().getCurrencyCode());
        }
    }

    public static Object aConstructorThatOnlyReadsASetting(Run run) {
        return run.get(Reader.class).agrees();
    }

    @Shared
    static class Signer {
        private final transient Mac mac = newMac();

        Signer() throws GeneralSecurityException {
            setUp();
        }

        private static Mac newMac() {
            try {
                return Mac.getInstance("HmacSHA256");
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException(e);
            }
        }

        private void setUp() throws GeneralSecurityException {
            Mac own = mac;
            own.init(new SecretKeySpec(new byte[] {7}, "HmacSHA256"));
        }

        synchronized int sign() {
            return mac.doFinal().length;
        }
    }

    @Differs({"RefusedError", "Signer.mac"})
    public static Object aSettingThatAConstructorsHelperMakes(Run run) {
        return run.get(Signer.class).sign();
    }
}
