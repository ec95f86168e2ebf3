package dev.weft.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.naming.AppClasses;
import dev.weft.values.naming.NumberedClass;
import dev.weft.values.object.EvolvedCodec;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import javax.tools.ToolProvider;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes to a class after which its saved state could be given another meaning. Each version is the members of {@code Body}. */
class MisreadingTest {
    private static final String GENERIC = """
            static class Index<K, V> { Map<K, V> map = new HashMap<>(); Index<K, V> with(K k, V v) { map.put(k, v); return this; } }
            static class Keyed<K> extends Index<K, String> {}
            interface Chain<T> {}
            static class Link<E> implements Chain<E> { E value; Link<E> next = this; Link(E value) { this.value = value; } }
            """;

    @TempDir
    Path folder;

    private record Version(Codecs codecs, Class<?> type) {
        byte[] fresh() throws Exception {
            return codecs.codec.save(type.getConstructor().newInstance());
        }

        Object load(byte[] state) {
            return codecs.load(type, state);
        }
    }

    private Version version(String members) throws Exception {
        return version(compiled(members));
    }

    private Version version(Path dir) throws Exception {
        ClassLoader loader =
                new URLClassLoader(new URL[] {dir.toUri().toURL()}, getClass().getClassLoader());
        return new Version(new Codecs(loader), loader.loadClass("Body"));
    }

    private Path compiled(String members) throws Exception {
        Path dir = Files.createTempDirectory(folder, "v");
        Path source = Files.writeString(
                dir.resolve("Body.java"),
                "import java.util.*; import java.util.function.*; enum Far { AIR, SEA } public class Body {"
                        + " interface Op<T> extends Function<T, Object>, java.io.Serializable {} " + members + " }");
        Path scala = Files.writeString(
                dir.resolve("EnumValue.java"), "package scala.runtime; public interface EnumValue {}");
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-proc:none", "-d", dir.toString(), source.toString(), scala.toString()))
                .isZero();
        return dir;
    }

    private String opened(String before, String after, String expression) throws Exception {
        return version(after + " public String toString() { return \"\" + " + expression + "; }")
                .load(version(before).fresh())
                .toString();
    }

    private AbstractThrowableAssert<?, ?> refused(String before, String after) throws Exception {
        byte[] state = version(before).fresh();
        Version next = version(after);
        return assertThatThrownBy(() -> next.load(state), after).isInstanceOf(RefusedError.class);
    }

    @Test
    void onlyTheKeysOfAHomeMadeTableMustHashAsBefore() throws Exception {
        String types = "record Key(int id) {} record Price(int cents) {} ";
        String file = "{ file(new Key(1), new Price(2)); }";
        for (String table : new String[] {"""
            Object[] keys = new Object[8], values = new Object[8];
            int slot(Object key) { int at = key.hashCode() & 7; while (keys[at] != null && !keys[at].equals(key)) at = at + 1 & 7; return at; }
            void file(Object key, Object value) { int at = slot(key); keys[at] = key; values[at] = value; }
            """, """
            record Entry(Object key, Object value, Entry next) { boolean isOf(Object other) { return Objects.equals(key, other); } }
            Entry[] chains = new Entry[8];
            Entry find(int hash, Object key) { Entry e = chains[hash & 7]; while (e != null && !e.isOf(key)) e = e.next(); return e; }
            void file(Object key, Object value) { if (find(key.hashCode(), key) == null) chains[key.hashCode() & 7] = new Entry(key, value, null); }
            """, """
            List<List<Object>> buckets = new ArrayList<>(Collections.nCopies(8, null)); Object[] latest = new Object[4]; int n;
            boolean has(Object key) { return buckets.get(Math.floorMod(Objects.hashCode(key), 8)).contains(key); }
            void file(Object key, Object value) { buckets.set(key.hashCode() & 7, new ArrayList<>(List.of(key))); latest[n++ & 3] = value; }
            """}) {
            String before = types + table + file;
            assertThat(opened(before, types.replace("cents", "cents, int tax") + table, "true"))
                    .isEqualTo("true");
            refused(before, types.replace("id", "id, int site") + table)
                    .hasMessageContainingAll("Key", "hashes otherwise");
        }
    }

    @Test
    void anOrderThatChangesByItselfIsNotTakenForAnEdit() throws Exception {
        for (String sign :
                new String[] {"(System.nanoTime() > at ? -1 : 1)", "direction", "Rules.SIGNS.getOrDefault(0, -1)"}) {
            String members = """
                    static int direction = -1;
                    static class Rules { static final Map<Integer, Integer> SIGNS = new HashMap<>(); }
                    record Job(int rank, long at) implements Comparable<Job> { public int compareTo(Job o) { return SIGN * (rank - o.rank); } }
                    List<Job> jobs = new ArrayList<>();
                    boolean isInOrder() { return jobs.get(0).compareTo(jobs.get(1)) < 0; }
                    """.replace("SIGN *", sign + " *");
            String filled = members
                    + "{ direction = 1; Rules.SIGNS.put(0, 1); long at = System.nanoTime() + 300_000_000;"
                    + " jobs.add(new Job(1, at)); jobs.add(new Job(2, at)); }";
            byte[] state = version(filled).fresh();
            Thread.sleep(300);
            assertThat(version(members + "public String toString() { return \"\" + isInOrder(); }")
                            .load(state))
                    .hasToString("false");
        }
    }

    @Test
    void aSaveSurvivesElementsThatCannotBeCompared() throws Exception {
        String members = """
                record Job(int lane) implements Comparable<Job> { public int compareTo(Job o) { throw new AssertionError(); } }
                List<Job> jobs = new ArrayList<>(List.of(new Job(1), new Job(2)));
                int rank(Job job) { return jobs.get(0).compareTo(job); }
                """;
        assertThat(opened(members, members, "jobs.size()")).isEqualTo("2");
    }

    @Test
    void anEnumInAListThatIsNeverComparedMayBeReordered() throws Exception {
        String members = """
                enum Step { PICK, PACK }
                List<Step> steps = new ArrayList<>(List.of(Step.PICK, Step.PACK));
                static <T extends Comparable<T>> int rank(T one, T other) { return one.compareTo(other); }
                int late(String name) { return rank(name, "m"); }
                """;
        assertThat(opened(members, members.replace("PICK, PACK }", "PACK, PICK }"), "steps"))
                .isEqualTo("[PICK, PACK]");
    }

    @Test
    void theElementsOfAnArrayThatNoHashIndexesMayGainAField() throws Exception {
        String ring = "Price[] latest = new Price[8]; int n; int tag() { return Objects.hash(\"ring\", n); } ";
        assertThat(opened(
                        ring + "record Price(int cents) {} { latest[n++ & 7] = new Price(2); }",
                        ring + "record Price(int cents, int tax) {}",
                        "latest[0]"))
                .isEqualTo("Price[cents=2, tax=0]");
    }

    @Test
    void aRenamedFieldAtZeroDoesNotGetItsDefault() throws Exception {
        refused("int free;", "int spare = 4;").hasMessageContainingAll("free", "spare", "rename");
        refused("boolean open;", "boolean active = true; boolean other;").hasMessageContainingAll("open", "active");
        refused("String note;", "String text = \"none\";").hasMessageContainingAll("note", "text");
        assertThat(opened("int free;", "int spare = 0;", "spare")).isEqualTo("0");
    }

    @Test
    void aChangedTypeArgumentIsCheckedWhereverItLeads() throws Exception {
        for (String members : new String[] {
            "static class Orders extends Keyed<ID> {} Orders all = new Orders(); { all.with(KEY, null); }",
            "static class Table extends HashMap<ID, String> {} Table all = new Table(); { all.put(KEY, null); }",
            "Index<ID, String> all = new Keyed<ID>().with(KEY, null);",
            "List<Chain<ID>> all = List.of(new Link<>(KEY));"
        }) {
            String before = GENERIC + members.replace("ID", "Integer").replace("KEY", "7");
            refused(before, GENERIC + members.replace("ID", "Long").replace("KEY", "7L"))
                    .hasMessageContaining("Integer");
            assertThat(opened(before, GENERIC + members.replace("ID", "Number").replace("KEY", "7"), "(all != null)"))
                    .isEqualTo("true");
        }
    }

    @Test
    void whatDidNotFitItsTypeArgumentsBeforeStillOpens() throws Exception {
        String table = "static class Table extends HashMap<Long, String> {} Table all = new Table();"
                + " @SuppressWarnings(\"unchecked\") Object put = ((Map) all).put(7, null);";
        assertThat(opened(table, table + " int added;", "all")).isEqualTo("{7=null}");
    }

    @Test
    void anAddedLambdaDoesNotTakeASavedOnesPlace() throws Exception {
        // In one declaration, so that only their numbers tell their names apart.
        String before =
                "Op<T> saved = List.<Op<T>>of(x -> switch (x) { case OLD -> true; default -> false; }).getLast();";
        String after = before.replace("of(", "of(x -> switch (x) { case NEW -> true; default -> false; }, ");
        for (String[] words : new String[][] {
            {"Near", "AIR", "SEA", "Near.AIR"}, {"Far", "AIR", "SEA", "Far.AIR"}, {"Integer", "1", "2", "1"}
        }) {
            UnaryOperator<String> typed = text -> text.replace("<T>", "<" + words[0] + ">")
                    .replace("OLD", words[1])
                    .replace("NEW", words[2]);
            assertThat(opened(
                            "enum Near { AIR, SEA } " + typed.apply(before),
                            "enum Near { SEA, AIR } " + typed.apply(after),
                            "saved.apply(" + words[3] + ")"))
                    .as(words[0])
                    .isEqualTo("true");
        }
    }

    @Test
    void anEditedLambdaDoesNotBecomeItsTwin() throws Exception {
        String rates =
                "static Op<Integer> toll() { return x -> x * 2; } static Op<Integer> fee() { return x -> x * RATE; }"
                        + " Op<Integer> saved = fee();";
        assertThat(opened(rates.replace("RATE", "2"), rates.replace("RATE", "3"), "saved.apply(1)"))
                .isEqualTo("3");
    }

    private void refusedInACall(String sender, String receiver) throws Exception {
        Version from = version(sender);
        byte[] call = from.codecs.bytes(from.type.getField("code").get(null));
        assertThat(version(sender + " int added;").codecs.read(call)).hasSize(1);
        Version to = version(receiver);
        assertThatThrownBy(() -> to.codecs.read(call), sender).isInstanceOf(RefusedError.class);
    }

    /** These are the names that Kotlin's and Scala's compilers give. */
    @Test
    void otherLanguagesLambdasGoByTheirCode() throws Exception {
        for (String name : new String[] {"choose$lambda$#", "choose$$anonfun$#", "$anonfun$choose$#"}) {
            String first = "static Object " + name.replace("#", "1") + "(Integer x) { return RULE; }";
            String second = "static Object " + name.replace("#", "2") + "(Integer x) { return x / 2; }";
            String use =
                    "public static Op<Integer> code = Body::" + name.replace("#", "1") + "; Op<Integer> saved = code;";
            String before = first.replace("RULE", "x / 2") + use;
            assertThat(opened(before, first.replace("RULE", "0") + second + use, "saved.apply(100)"))
                    .isEqualTo("50");
            assertThat(opened(before, first.replace("RULE", "x / 4") + use, "saved.apply(100)"))
                    .isEqualTo("25");
            refusedInACall(before, first.replace("RULE", "x / 4") + use);
        }
    }

    /** Kotlin's {@code object :} expression in the method {@code choose} is the class {@code choose$1}. */
    @Test
    void soDoTheirAnonymousClasses() throws Exception {
        String rule =
                "static class choose$%d implements IntUnaryOperator { public int applyAsInt(int x) { return %s; } }";
        String use = "IntUnaryOperator saved = new choose$1();";
        assertThat(opened(
                        rule.formatted(1, "x / 2") + use,
                        rule.formatted(1, "0") + rule.formatted(2, "x / 2") + use,
                        "saved.applyAsInt(100)"))
                .isEqualTo("50");
    }

    @Test
    void anEditOfAHandlerOrOfAClassInsideALambdaCounts() throws Exception {
        String parse = "try { return Integer.parseInt(x); } catch (Error e) { return 0; }";
        for (String code : new String[] {
            "x -> { " + parse + " }",
            "new Op<>() { public Object apply(String x) { " + parse + " } }",
            "x -> new Object() { public String toString() { return \"Error\"; } }"
        }) {
            String members = "public static Op<String> code = " + code + ";";
            refusedInACall(members, members.replace("Error", "RuntimeException"));
        }
    }

    /** Format 1 does not tell handlers apart. */
    @Test
    void aNewAnonymousClassDoesNotTakeThePlaceOfALoneOneOfFormat1() throws Exception {
        String one = "new Op<String>() { public Object apply(String x) {"
                + " try { return Integer.parseInt(x); } catch (Error e) { return 0; } } }";
        String other = one.replace("Error", "RuntimeException");
        assertThat(firstClassOfFormat1(one, one + ", " + one)).isEqualTo("Body$1");
        assertThat(firstClassOfFormat1(one + ", " + other, one + ", " + other)).isEqualTo("Body$1");
        assertThatThrownBy(() -> firstClassOfFormat1(one, other + ", " + one)).hasMessageContaining("mistaken");
    }

    private String firstClassOfFormat1(String before, String after) throws Exception {
        String members = "Object[] all = {%s};";
        Class<?> first =
                version(members.formatted(before)).type.getClassLoader().loadClass("Body$1");
        TypeLayout saved = new TypeLayout(TypeLayout.Form.OBJECT, "Body$1", NumberedClass.origin(first), "", List.of());
        return new AppClasses(version(members.formatted(after)).type.getClassLoader())
                .classOf(saved.asInFormat1())
                .getName();
    }

    @Test
    void aSavedLambdaStillOpensAfterAnEditOfAClassInsideIt() throws Exception {
        String before = "Op<String> saved = List.<Op<String>>of(x -> 1, x -> new Object() {"
                + " public String toString() { return \"old\"; } }).getLast();";
        assertThat(opened(before, before.replace("old", "new"), "saved.apply(null)"))
                .isEqualTo("new");
    }

    /** The classes are what Scala makes of an enum. */
    @Test
    void aCaseOfScalasEnumGoesByItsName() throws Exception {
        String status = """
                static class Status implements scala.runtime.EnumValue, java.io.Serializable {
                    final int ordinal; final String name;
                    Status(int ordinal, String name) { this.ordinal = ordinal; this.name = name; }
                    Object readResolve() { return ALL[ordinal]; }
                }
                static Status make(String name) { return new Status(List.of(ORDER).indexOf(name), name); }
                static final Status PAID = make("paid"), BOOKED = make("booked");
                static final Status[] ALL = PAID.ordinal == 0 ? new Status[] {PAID, BOOKED} : new Status[] {BOOKED, PAID};
                Status saved = PAID;
                """;
        assertThat(opened(
                        status.replace("ORDER", "\"booked\", \"paid\""),
                        status.replace("ORDER", "\"paid\", \"booked\""),
                        "saved.name"))
                .isEqualTo("paid");
    }

    /** The classes are what Scala makes of its empty Vector. */
    @Test
    void anObjectOfScalasThatEqualsOnlyItselfStaysItself() throws Exception {
        String vector = """
                static class Vector0$ {
                    static final Vector0$ MODULE$ = new Vector0$();
                    final Object[] prefix = {};
                    public boolean equals(Object other) { return other != null && other == this; }
                }
                Object saved = Vector0$.MODULE$;
                """;
        assertThat(opened(vector, vector, "saved.equals(Vector0$.MODULE$)")).isEqualTo("true");
    }

    private static final String TRAIT = """
            interface Limited {
                int limit(); void limit_$eq(int value); int twice(); void twice_$eq(int value);
                static void $init$(Limited self) { self.limit_$eq(5); self.twice_$eq(2 * self.limit()); }
            }
            static class Dock implements Limited {
                MODIFIER int twice, limit;
                Dock() { Limited.$init$(this); MORE }
                public int limit() { return limit; } public void limit_$eq(int value) { limit = value; }
                public int twice() { return twice; } public void twice_$eq(int value) { twice = value; }
            }
            Dock dock = new Dock();
            """;

    /** The classes are what Scala makes of a trait. */
    @Test
    void aTraitsFieldGetsItsInitialisersValue() throws Exception {
        String before = "static class Dock {} Dock dock = new Dock();";
        String both = "dock.limit + \" \" + dock.twice";
        String dropped = TRAIT.replace("MODIFIER", "transient").replace("MORE", "");
        assertThat(opened(dropped, dropped, both)).isEqualTo("5 10");
        assertThat(opened(before, TRAIT.replace("MODIFIER", "").replace("MORE", ""), both))
                .isEqualTo("5 10");

        // As in a class, a method that may also run later does not count.
        String touched = TRAIT.replace("MODIFIER", "transient")
                .replace("MORE }", "touch(); } public void touch() { limit_$eq(7); }");
        assertThat(opened(touched, touched, both)).isEqualTo("5 10");

        String replaced = TRAIT.replace("MORE", "limit_$eq(6);");
        refused(before, replaced.replace("MODIFIER", "")).hasMessageContaining("limit");
        assertThatThrownBy(version(replaced.replace("MODIFIER", "transient"))::fresh)
                .hasMessageContaining("limit");
    }

    @Test
    void butNotFromTheLastOfTwoSteps() throws Exception {
        String after = TRAIT.replace("MODIFIER", "")
                .replace("MORE", "")
                .replace("(5);", "(3); self.limit_$eq(self.limit() + 2);");
        refused("static class Dock {} Dock dock = new Dock();", after).hasMessageContaining("limit");
    }

    /** The classes are what Kotlin makes of a default argument. */
    @Test
    void anAddedPropertyGetsItsDefaultArgument() throws Exception {
        String after = """
                static class Settings {
                    long id; int retries; String note;
                    Settings(long id, int retries, String note) { this.id = id; this.retries = retries; this.note = note; }
                    Settings(long id, int retries, String note, int mask, kotlin.jvm.internal.DefaultConstructorMarker marker) {
                        if ((mask & 2) != 0) retries = 3;
                        if ((mask & 4) != 0) note = "none";
                        this(id, retries, note);
                    }
                    void set(int retries, String note) { this.retries = retries; this.note = note; }
                }
                Settings kept;
                """;
        String before = "static class Settings { long id = 8; } Settings kept = new Settings();";
        assertThat(opened(before, after, "kept.id + kept.note + kept.retries")).isEqualTo("8none3");
    }

    private static final String VEHICLE = """
            static class Vehicle {
                int axles;
                Vehicle(int axles) { this.axles = axles; }
                Vehicle(int axles, int mask, kotlin.jvm.internal.DefaultConstructorMarker marker) {
                    if ((mask & 2) != 0) { axles = 2; }
                    this(axles);
                }
                void set(int axles) { this.axles = axles; }
            }
            static class Truck extends Vehicle { Truck() { super(0, 2, null); } }
            Truck kept;
            """;

    private static final String BARE_VEHICLE =
            "static class Vehicle {} static class Truck extends Vehicle {} Truck kept = new Truck();";

    @Test
    void aSubclassGetsTheValueThatItPassesOrIsRefused() throws Exception {
        assertThat(opened(BARE_VEHICLE, VEHICLE, "kept.axles")).isEqualTo("2");
        assertThat(opened(BARE_VEHICLE, VEHICLE.replace("0, 2, null", "5"), "kept.axles"))
                .isEqualTo("5");
        refused(BARE_VEHICLE, VEHICLE.replace("0, 2, null", "5, 1, null")).hasMessageContainingAll("axles", "subclass");
    }

    @Test
    void aDefaultArgumentMayHaveLocalVariables() throws Exception {
        String after = VEHICLE.replace("axles = 2;", "int[] both = {3, 4}; axles = both[1];");
        assertThat(opened(BARE_VEHICLE, after, "kept.axles")).isEqualTo("4");
    }

    /** Unlike javac, Scala calls a private method by {@code invokespecial}. */
    @Test
    void aTraitsInitialiserMayCallAPrivateMethod() throws Exception {
        Path dir = compiled(TRAIT.replace("MODIFIER", "transient")
                        .replace("MORE", "")
                        .replace("(5)", "(self.five())")
                        .replace("int limit();", "int limit(); private int five() { return 5; }")
                + "public String toString() { return \"\" + dock.limit; }");
        Path trait = dir.resolve("Body$Limited.class");
        ClassTransform special = ClassTransform.transformingMethodBodies((code, element) -> code.with(
                element instanceof InvokeInstruction call && call.name().equalsString("five")
                        ? InvokeInstruction.of(Opcode.INVOKESPECIAL, call.method())
                        : element));
        Files.write(trait, ClassFile.of().transformClass(ClassFile.of().parse(trait), special));
        Version version = version(dir);
        assertThat(version.load(version.fresh())).hasToString("5");
    }

    /** What Scala 2 makes of lazy vals. Each is worked out as the value of {@code next}, which is then raised. */
    private static String lazyVals(String... names) {
        StringBuilder members = new StringBuilder("byte bitmap$0; int next;");
        for (int i = 0; i < names.length; i++) {
            members.append("""
                    long NAME;
                    long NAME$lzycompute() { NAME = next++; bitmap$0 = (byte) (bitmap$0 | MASK); return NAME; }
                    long NAME() { return (bitmap$0 & MASK) == 0 ? NAME$lzycompute() : NAME; }
                    """.replace("NAME", names[i]).replace("MASK", String.valueOf(1 << i)));
        }
        return members.toString();
    }

    @Test
    void lazyValsKeepTheirValuesWhenOneIsAddedOrRemoved() throws Exception {
        String before = lazyVals("a", "b", "c") + "{ a(); b(); }";
        assertThat(opened(before, lazyVals("x", "a", "y", "b", "c"), "a() + b() + c() + x() + y()"))
                .isEqualTo("01234");
        assertThat(opened(before, lazyVals("a", "b", "c", "x"), "a() + b() + c() + x()"))
                .isEqualTo("0123");
        assertThat(opened(before, lazyVals("b", "c").replace("int next;", "int next; transient long a;"), "b()"))
                .isEqualTo("1");
        assertThat(opened(lazyVals("a", "b", "c") + "{ a(); c(); }", lazyVals("b", "c"), "c() + b()"))
                .isEqualTo("12");
    }

    @Test
    void soDoesAPrivateOneWhoseNameScalaHasExpanded() throws Exception {
        String members = lazyVals("a", "app$Depot$$b").replace("app$Depot$$b$lzycompute", "b$lzycompute");
        assertThat(opened(members + "{ a(); app$Depot$$b(); }", members + "int added;", "app$Depot$$b()"))
                .isEqualTo("1");
    }

    @Test
    void aRollsCheckRefusesOldCodeThatWouldDropAField() throws Exception {
        byte[] state = version("int booked;").fresh();
        for (String members : new String[] {"transient int booked;", "static int booked;"}) {
            Version old = version(members);
            assertThatThrownBy(() -> EvolvedCodec.keepingFields(() -> old.load(state)))
                    .isInstanceOf(RefusedError.class)
                    .hasMessageContainingAll("booked", "drop");
        }
        Version without = version("");
        EvolvedCodec.keepingFields(() -> assertThat(without.load(state)).isNotNull());
    }

    /** A program that cannot name the subtype begins with the supertype, whose statics come from the subtype's. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "abstract static class Row { static final Row NONE = Full.EMPTY; }"
                        + " static class Full extends Row { static final Row EMPTY = new Full(); int size;"
                        + " static Row one() { return new Full(); } }",
                "abstract static class Row { static final Row NONE = Full.EMPTY; }"
                        + " static class Full extends Row { static final Full EMPTY = new Full();"
                        + " static Row one() { return EMPTY; } }",
                "interface Row { Row NONE = Full.EMPTY; default void show() {} }"
                        + " record Full(int size) implements Row { static final Row EMPTY = new Full(0);"
                        + " static Row one() { return new Full(1); } }",
                "interface Row { Row NONE = Full.EMPTY; default void show() {} }"
                        + " enum Full implements Row { EMPTY, ONE; static Row one() { return ONE; } }"
            })
    void aLoadInitialisesASupertypeBeforeItsSubtype(String types) throws Exception {
        String members = types + " Row row = Row.NONE; { row = Full.one(); }";
        assertThat(opened(members, members, "(Row.NONE != null)")).isEqualTo("true");
    }

    /** Here the subclass's statics come from the supertype's, so the program begins with the subclass. */
    @ParameterizedTest
    @ValueSource(strings = {"months", "months * MONTH"})
    void aLoadBeginsWithASubclassThatNeedsItsWholeSupertype(String length) throws Exception {
        String members = "abstract static class Plan { static final Plan FREE = new Monthly(0);"
                + " static final long DAY = Long.parseLong(\"24\"); }"
                + " static class Monthly extends Plan { static final long MONTH = 30 * DAY; long length;"
                + " Monthly(int months) { length = " + length + "; } }"
                + " Object plan = new Monthly(1);";
        assertThat(opened(members, members, "Monthly.MONTH")).isEqualTo("720");
    }

    /** A library's list, whose transient fields are saved since it writes itself. */
    private static String listWith(String members) {
        return """
                static class Row extends AbstractList<String> implements java.io.Serializable {
                    transient String[] all = {"Kiel", null};
                    Object writeReplace() { return List.copyOf(this); }
                    public String get(int at) { return all[at]; }
                    public int size() { return 1; }
                """ + members + "} Row row = new Row(1);";
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "final transient int count; Row(int count) { this.count = count; }",
                "transient int count; Row(int count) {} public boolean add(String stop) { return ++count > 0; }",
                "transient Map<String, Integer> count = new HashMap<>(); Row(int count) {}"
            })
    void aLibrarysCollectionThatGainsOrLosesDataIsRefused(String members) throws Exception {
        String without = listWith("Row(int count) {}");
        refused(without, listWith(members)).hasMessageContainingAll("Body$Row", "count", "library");
        refused(listWith(members), without).hasMessageContainingAll("Body$Row", "count", "library");
    }

    @Test
    void butItMayGainOrLoseAnEmptyCache() throws Exception {
        String without = listWith("Row(int count) {}");
        String with = listWith("Row(int count) {} transient String text;"
                + " String text() { return text == null ? text = toString() : text; }");
        assertThat(opened(without, with, "row.text()")).isEqualTo("[Kiel]");
        assertThat(opened(with, without, "row")).isEqualTo("[Kiel]");
    }

    @Test
    void aSavedTransientFieldThatOnlyAConstructorSetsIsRefused() throws Exception {
        String day =
                "static class Day implements java.io.Serializable { Object writeReplace() { return 0; } %s } Day day = new Day(7);";
        refused(
                        day.formatted("int kind; Day(int number) {}"),
                        day.formatted("int kind; transient int number; Day(int number) { this.number = number; }"))
                .hasMessageContainingAll("Body$Day.number", "library");
    }

    @Test
    void aFieldOfANewJdkSuperclassIsRefused() throws Exception {
        refused(
                        "static class Band { String range = \"0..10\"; Object value = 500; } Band band = new Band();",
                        "static class Band extends AbstractMap.SimpleImmutableEntry<String, Object> { Band() { super(\"\", 0); } } Band band;")
                .hasMessageContainingAll("Body$Band", "key", "library");
    }

    @Test
    void aRemovedFieldIsCarriedThoughASuperclassHasAnotherOfItsName() throws Exception {
        String truck = "static class Base extends AbstractMap<String, String> { private static final Object log = null;"
                + " public Set<Entry<String, String>> entrySet() { return Set.of(); } }"
                + " static class Truck extends Base { %s } Truck truck = new Truck();";
        Version first = version(
                truck.formatted("String log; String values;")
                        + " { truck.log = \"Kiel\"; truck.values = \"Bonn\"; } public String toString() { return truck.log + truck.values; }");
        Version second = version(truck.formatted(""));
        assertThat(first.load(second.codecs().codec.save(second.load(first.fresh()))))
                .hasToString("KielBonn");
    }

    /** Either class may be the one that gains the name. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFieldKeepsItsWritesBesideAnAddedOneOfItsName(boolean isSuperclasses) throws Exception {
        String old =
                "private String why; int count; public void accept(String text) { why = text; } public String get() { return why; }";
        String added = "private String why; void note(String text) { why = text; } String noted() { return why; }";
        String body = "static class Base { %s } static class Truck extends Base { %s } Truck truck = new Truck();"
                + " public void block(String why) { truck.accept(why); %s } public String toString() { return truck.get() + %s; }";
        Version first = version(body.formatted(isSuperclasses ? old : "", isSuperclasses ? "" : old, "", "\"\""));
        Version second = version(body.formatted(
                isSuperclasses ? old : added, isSuperclasses ? added : old, "truck.note(\"!\");", "truck.noted()"));

        Object truck = second.load(first.fresh());
        second.type().getMethod("block", String.class).invoke(truck, "customs");
        truck = first.load(second.codecs().codec.save(truck));
        assertThat(truck).hasToString("customs");

        first.type().getMethod("block", String.class).invoke(truck, "ice");
        byte[] state = first.codecs().codec.save(truck);
        assertThat(first.load(state)).hasToString("ice");
        assertThat(second.load(state)).hasToString("ice!");
    }

    @Test
    void alsoIfThatHasItsType() throws Exception {
        String truck = "static class Base { private transient String log; } static class Truck extends Base { %s }"
                + " Truck truck = new Truck();";
        Version first = version(truck.formatted("String log;")
                + " { truck.log = \"Kiel\"; } public String toString() { return \"\" + truck.log; }");
        Version second = version(truck.formatted(""));
        Object back = first.load(second.codecs().codec.save(second.load(first.fresh())));
        assertThat(back).hasToString("Kiel");

        Version dropping = version(truck.formatted("transient String log;"));
        assertThat(first.load(dropping.codecs().codec.save(dropping.load(first.fresh()))))
                .as("after its own class has made it transient")
                .hasToString("null");

        Version before = version(truck.replace("private transient String log;", "")
                        .formatted("String log;") + " { truck.log = \"Kiel\"; }");
        assertThat(first.load(before.fresh())).as("saved under its plain name").hasToString("Kiel");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SUPPLIER.getAsInt()",
                "BOXES.get()",
                "COUNTER.next()",
                "IDS.next()",
                "own.next()",
                "TAGS.next().number()"
            })
    void aHashCodeThatAnotherObjectHasDrawnIsKept(String draw) throws Exception {
        Version version = version("""
                interface Ids { int next(); }
                static class Counter implements Ids { int last; public int next() { return ++last; } }
                static final Counter COUNTER = new Counter();
                static final Ids IDS = COUNTER;
                record Tag(int number) {}
                interface Tags { Tag next(); }
                static final Tags TAGS = () -> new Tag(COUNTER.next());
                static final IntSupplier SUPPLIER = COUNTER::next;
                static final Supplier<Integer> BOXES = COUNTER::next;
                static class Ticket {
                    final Counter own = new Counter();
                    private int hash;
                    public boolean equals(Object other) { return other == this; }
                    public int hashCode() { if (hash == 0) hash = %s; return hash; }
                }
                Ticket ticket = new Ticket();
                { ticket.hashCode(); }
                public String toString() { return "" + ticket.hashCode(); }
                """.formatted(draw));
        assertThat(version.load(version.fresh())).hasToString("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name.size()",
                "name.kept()",
                "Far.SEA.ordinal()",
                "Far.SEA.hashCode() | 1",
                "Name.NONE.size()",
                "FUNCTION.newHasher().put(name).sum"
            })
    void oneThatIsWorkedOutIsNot(String sum) throws Exception {
        Version version = version("""
                static class Name {
                    static final Name NONE = new Name();
                    int kept;
                    int size() { return 3; }
                    int kept() { if (kept == 0) kept = size(); return kept; }
                }
                static class Hasher { int sum; Hasher put(Name name) { sum += name.size(); return this; } }
                interface HashFunction { Hasher newHasher(); }
                static final HashFunction FUNCTION = Hasher::new;
                static class Key {
                    final Name name = new Name();
                    private int hash;
                    public boolean equals(Object other) { return other instanceof Key; }
                    public int hashCode() { if (hash == 0) hash = %s; return hash; }
                }
                Key key = new Key();
                { key.hashCode(); }
                public String toString() { return "" + key.hash; }
                """.formatted(sum));
        assertThat(version.load(version.fresh())).hasToString("0");
    }
}
