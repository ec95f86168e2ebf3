package dev.weft.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.RefusedError;
import dev.weft.values.naming.FormerNames;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each version is the members of a class {@code Body}, compiled into a class loader of its own. */
class ClassChangeTest {
    @TempDir
    Path folder;

    private final class Version extends BodyVersion {
        Version(String members) throws Exception {
            super(folder, members);
        }
    }

    private static String showing(String expression) {
        return " public String toString() { return \"\" + " + expression + "; }";
    }

    private String opened(String before, String after, String expression) throws Exception {
        return new Version(after + showing(expression))
                .load(new Version(before).fresh())
                .toString();
    }

    private AbstractThrowableAssert<?, ?> refused(String before, String after) throws Exception {
        byte[] state = new Version(before).fresh();
        Version next = new Version(after);
        return assertThatThrownBy(() -> next.load(state)).isInstanceOf(RefusedError.class);
    }

    @Test
    void reorderingChangesNoByte() throws Exception {
        assertThat(new Version("enum E {A, B} int a = 1; E e = E.B; long b = 2;").fresh())
                .isEqualTo(new Version("enum E {B, C, A} long b = 2; E e = E.B; int a = 1;").fresh());
    }

    @Test
    void anAddedFieldGetsItsInitialiserAndTheRestOfTheConstructorDoesNotRun() throws Exception {
        String after = """
                int kept = 0; long none; int limit = kept > 3 ? kept * 2 : 1; String label = "n" + limit;
                final List<String> log = new ArrayList<>(List.of("a")); double[] rates = {1.5};
                private final Lock lock = new ReentrantLock(); private final Condition ready = lock.newCondition();
                String given; Body(String given) { throw new AssertionError(); }""";
        assertThat(opened(
                        "int kept = 7;",
                        after,
                        "Arrays.asList(kept, none, limit, label, log, rates[0], ready != null, given)"))
                .isEqualTo("[7, 0, 14, n14, [a], 1.5, true, null]");
        refused("int a;", "int a; Op op = () -> 1;").hasMessageContainingAll("Body.op", "static method");
    }

    @Test
    void anAddedFieldThatOnlyAConstructorSetsGetsItsDefaultOrIsRefused() throws Exception {
        assertThat(opened("", "final int a; Body() { a = 5; } Body(int a) { this.a = a; }", "a"))
                .isEqualTo("5");
        assertThat(opened("", "int a = 1; Body() { a = 5; }", "a")).isEqualTo("5");
        String part = "static class N { int a; N(int a) { this.a = a; } %s } N n;";
        assertThat(opened("static class N {} N n = new N();", part.formatted("N() {}"), "n.a"))
                .isEqualTo("0");
        refused("static class N {} N n = new N();", part.formatted("")).hasMessageContaining("Body$N.a");
        for (String members : List.of(
                "final String a; Body(String a) { this.a = a; }",
                "int a; Body() { this(5); } Body(int a) { this.a = a; } void set(int a) { this.a = a; }",
                "int a; Body(String name) { a = name.length(); }",
                "int a; Body() { int local = 4; a = local + 1; }",
                "int a; Body() { setUp(); } void setUp() { a = 5; }",
                "int a; Body() { if (Math.random() > 2) a = 5; }",
                "int a = 1; Body() { a *= 5; }",
                "List<String> a = new ArrayList<>(); Body() { a.add(\"first\"); }")) {
            refused("", members).as(members).hasMessageContainingAll("Body.a", "constructor", "initialiser");
        }
    }

    @Test
    void aRecordsConstructorDecidesWhatAnAddedComponentIs() throws Exception {
        String before = "record R(long a) {} R r = new R(4);";
        assertThat(opened(before, "record R(long a, String b) { R { a++; if (b == null) b = \"EUR\"; } } R r;", "r"))
                .isEqualTo("R[a=4, b=EUR]");
        refused(before, "record R(long a, String b) { R { Objects.requireNonNull(b); } } R r;")
                .hasMessageContainingAll("Body$R.b", "default");
    }

    @Test
    void nestedClassesAndRecordsChangeToo() throws Exception {
        String before =
                "record R(int a, String gone) {} static class N { int x = 1; } Set<R> set = Set.of(new R(4, \"g\")); N n = new N();";
        String after = "record R(double b, long a) {} static class N { String y = \"y\"; int x; } Set<R> set; N n;";
        assertThat(opened(before, after, "List.of(set, set.contains(new R(0, 4)), n.x, n.y)"))
                .isEqualTo("[[R[b=0.0, a=4]], true, 1, y]");
    }

    @Test
    void exactWideningsWork() throws Exception {
        assertThat(opened(
                        "int a = -1; float b = 1.5f; int c = 3; Integer d = 4; short e = -5; ArrayList<String> f = new ArrayList<>(List.of(\"s\"));",
                        "long a; double b; Integer c; long d; float e; Collection<? extends CharSequence> f;",
                        "List.of(a, b, c, d, e, f)"))
                .isEqualTo("[-1, 1.5, 3, 4, -5.0, [s]]");
    }

    @Test
    void whatWouldBeMisreadIsRefusedWithClassFieldAndFix() throws Exception {
        refused("long a = 1;", "int a;").hasMessageContainingAll("Body.a", "int", "old type");
        refused("long a = 1;", "double a;").hasMessageContaining("Body.a");
        refused("Integer a;", "int a;").hasMessageContainingAll("Body.a", "null");
        refused("String a = \"1\";", "UUID a;").hasMessageContainingAll("Body.a", "String");
        refused("Map<String, List<Integer>> a = Map.of(\"k\", List.of(1));", "Map<String, List<Long>> a;")
                .hasMessageContainingAll("Body.a", "Integer");
        refused("enum E {A, B} Set<E> a = EnumSet.of(E.B);", "enum E {A} Set<E> a;")
                .hasMessageContainingAll("Body.a[0]", "E.B");
        refused("static class N {} Object a = new N();", "Object a;").hasMessageContainingAll("Body.a", "Body$N");
        refused("static class N {} Object a = new N();", "enum N {} Object a;").hasMessageContaining("Body$N");
        refused("Object a = new Runnable() { public void run() {} };", "Object a = new Cloneable() {};")
                .hasMessageContaining("anonymous");
    }

    @Test
    void aRenameIsRefusedUnlessTheOldFieldIsDroppedOnPurpose() throws Exception {
        refused("long balance = 5;", "long cents;").hasMessageContainingAll("balance", "cents", "rename", "transient");
        Version dropping = new Version("long cents = 1; transient long balance;");
        assertThat(dropping.resave(new Version("long balance = 5;").fresh())).isEqualTo(dropping.fresh());
    }

    @Test
    void oldCodeKeepsWhatNewCodeAddedEvenOfClassesThatItLacks() throws Exception {
        Version newer =
                new Version("""
                enum Kind {RED} record Tag(Kind kind, List<Integer> shared) {}
                static class N { int x; int extra = 8; } N n = new N(); int count = 0;
                List<Integer> zebra = new ArrayList<>(); Set<Tag> added = new HashSet<>(Set.of(new Tag(Kind.RED, zebra)));
                """ + showing("List.of(count, added, n.extra, added.iterator().next().shared == zebra)"));
        Version older = new Version("static class N { int x; } N n; int count; List<Integer> zebra;"
                + showing("List.of(++count, zebra.add(6))"));
        Object body = older.load(newer.fresh());
        assertThat(body).hasToString("[1, true]");
        byte[] state = older.codecs.codec.save(body);
        assertThat(older.resave(state)).isEqualTo(state);
        assertThat(newer.load(state)).hasToString("[1, [Tag[kind=RED, shared=[6]]], 8, true]");
    }

    @Test
    void aRemovedBackPointerIsCarried() throws Exception {
        Version with = new Version("static class N { N self = this; } N n = new N();" + showing("(n.self == n)"));
        Version without = new Version("static class N {} N n;");
        Object body = without.load(with.fresh());
        assertThat(without.codecs.codec.save(body))
                .satisfies(state -> assertThat(with.load(state)).hasToString("true"));
    }

    /** Clears all soft references, as the collector may at any time. In these tests they last only a millisecond. */
    private static void collectAll() throws InterruptedException {
        SoftReference<Object> probe = new SoftReference<>(new Object());
        while (!probe.refersTo(null)) {
            Thread.sleep(2);
            System.gc();
        }
    }

    @Test
    void aPartKeepsWhatItCarriesWhileOldCodeHasItInHand() throws Exception {
        Version with =
                new Version("static class N { int value = 9; List<String> tags = new ArrayList<>(List.of(\"a\"));"
                        + " } N n = new N();" + showing("n.value + n.tags"));
        Version without = new Version("static class N {} N n;");
        Object sent = with.load(with.fresh());
        Field field = with.type.getDeclaredField("n");
        field.setAccessible(true);
        Object part = field.get(sent);
        for (Field changed : part.getClass().getDeclaredFields()) {
            changed.setAccessible(true);
            changed.set(part, changed.getType() == int.class ? 7 : new ArrayList<>(List.of("b")));
        }
        Object inHand = without.codecs.read(with.codecs.bytes(sent))[0];
        collectAll();
        assertThat(with.codecs.read(without.codecs.bytes(inHand))[0]).hasToString("7[b]");
    }

    @Test
    void aCarriedValueThatLeadsBackKeepsNothingAliveAndIsNeverDroppedSilently() throws Exception {
        Version with = new Version("static class N { List<N> all = List.of(this); } N n = new N();");
        Version without = new Version("static class N {} N n;");
        byte[] call = with.codecs.bytes(with.load(with.fresh()));
        Object inHand = without.codecs.read(call)[0];
        Field field = without.type.getDeclaredField("n");
        field.setAccessible(true);
        WeakReference<Object> dropped =
                new WeakReference<>(field.get(without.codecs.read(call)[0]));
        collectAll();
        assertThat(dropped.get()).isNull();
        assertThatThrownBy(() -> without.codecs.bytes(inHand))
                .isInstanceOf(RefusedError.class)
                .hasMessageContainingAll("the field all", "Body$N");
    }

    @Test
    void aFieldThatIsRenamedWithItsClassIsTakenForARename() throws Exception {
        for (String shape : List.of("# @ = new #();", "Map<String, List<#>> @ = Map.of();", "#[] @ = {};")) {
            byte[] state = new Version(
                            "static class Leg {} " + shape.replace("#", "Leg").replace("@", "legs"))
                    .fresh();
            Version next = new Version(
                    "static class Hop {} " + shape.replace("#", "Hop").replace("@", "hops"));
            FormerNames.declare(next.type.getClassLoader(), "Body$Hop", List.of("Body$Step", "Body$Leg"));
            assertThatThrownBy(() -> next.load(state))
                    .isInstanceOf(RefusedError.class)
                    .hasMessageContainingAll("legs", "hops", "rename");
        }
    }

    @Test
    void aCallNeverRunsOtherCodeThanWasSent() throws Exception {
        for (String code : List.of("() -> #", "new Op() { public int getAsInt() { return #; } }")) {
            String members = "Op op = one(); static Op one() { return " + code + "; }" + showing("op.getAsInt()");
            Version sender = new Version(members.replace("#", "365"));
            byte[] call = sender.codecs.bytes(sender.type.getConstructor().newInstance());
            Version same = new Version("static Op other() { return () -> 1; }" + members.replace("#", "365"));
            assertThat(same.codecs.read(call)[0]).hasToString("365");
            Version edited = new Version(members.replace("#", "30"));
            assertThatThrownBy(() -> edited.codecs.read(call))
                    .isInstanceOf(RefusedError.class)
                    .hasMessageContaining("differs between the sender and the receiver");
        }
    }

    @Test
    void aFieldRemovedEarlierIsNotTakenForARename() throws Exception {
        byte[] state = new Version("").resave(new Version("int old = 1;").fresh());
        assertThat(new Version("int fresh = 2;" + showing("fresh")).load(state)).hasToString("2");
    }

    /** Anonymous classes in one method, one for each expression. The field holds the one at this index. */
    private static String rules(int saved, String... expressions) {
        return Stream.of(expressions)
                .map(expression -> "new IntSupplier() { public int getAsInt() { return " + expression + "; } }")
                .collect(Collectors.joining(
                        ", ",
                        "IntSupplier op = all().get(" + saved + "); static List<IntSupplier> all() { return List.of(",
                        "); }"));
    }

    @Test
    void aSavedAnonymousClassIsFoundByItsCodeOrIsRefused() throws Exception {
        String one = rules(0, "1", "2");
        assertThat(opened(one, rules(0, "3", "2", "1"), "op.getAsInt()")).isEqualTo("1");
        assertThat(opened(rules(1, "1", "2"), rules(0, "2"), "op.getAsInt()")).isEqualTo("2");
        assertThat(opened(rules(0, "1"), rules(0, "9"), "op.getAsInt()")).isEqualTo("9");
        refused(one, rules(0, "2")).hasMessageContainingAll("Body.op", "Body$1", "named classes");
        refused(rules(0, "1"), rules(0, "3", "9")).hasMessageContaining("Body$1");
    }

    @Test
    void anonymousClassesThatDifferOnlyInADetailAreToldApart() throws Exception {
        for (String pattern : List.of(
                "switch (Integer.parseInt(\"1\")) { case # -> 1; default -> 2; }",
                "Integer.parseInt(\"$#\".toString().substring(1))",
                "new IntSupplier() { public int getAsInt() { return #; } }.getAsInt()",
                "((Op) () -> hashCode() * 0 + #).getAsInt()")) {
            String one = pattern.replace("#", "1");
            String two = pattern.replace("#", "2");
            assertThat(opened(rules(0, one, two), rules(0, two, one), "op.getAsInt()"))
                    .as(pattern)
                    .isEqualTo("1");
        }
        String monday = "switch (java.time.DayOfWeek.MONDAY) { case MONDAY -> 1; default -> 2; }";
        String friday = monday.replace("case MONDAY", "case FRIDAY");
        refused(rules(0, monday, friday), rules(0, friday, monday)).hasMessageContaining("Body$1");
    }

    @Test
    void aLocalClassIsFoundInItsMethodAndMayGainAField() throws Exception {
        String first = "static Object first() { record R(int a) {} return new R(1); }";
        String second = "static Object second() { record R(int a, int c) {} return new R(2, 2); }";
        assertThat(opened(
                        "Object r = first();" + first + second,
                        "Object r;" + second
                                + first.replace("int a", "int a, long b").replace("(1)", "(1, 1)"),
                        "r"))
                .isEqualTo("R[a=1, b=0]");
    }

    @Test
    void aLambdaIsNotTakenFromALookalikeOfItsClass() throws Exception {
        String maker = "new Supplier<Op>() { public Op get() { return () -> #; } }";
        String members = "Op op = List.of(%s, %s).getFirst().get();";
        refused(
                        members.formatted(maker.replace("#", "1"), maker.replace("#", "2")),
                        members.formatted(maker.replace("#", "2"), maker.replace("#", "1")))
                .hasMessageContainingAll("Body.op", "lambda");
    }

    @Test
    void anAnonymousClassThatWasSavedWithoutMarksOpensByName() throws Exception {
        // Version 0.1.0 wrote this for rules(1, "1", "2").
        byte[] state = java.util.Base64.getDecoder()
                .decode(
                        "AQEIEAUEQm9keQAAAm9wTEVbmxUAAQgvBAZCb2R5JDIlamF2YS51dGlsLmZ1bmN0aW9uLkludFN1cHBsaWVyIGluIGFsbAAAAA==");
        assertThat(new Version(rules(0, "1", "2") + showing("op.getAsInt()")).load(state))
                .hasToString("2");
    }

    @Test
    void aConstantStaysItselfUntilItIsEditedAndThenKeepsItsSavedValue() throws Exception {
        String members = "record Rate(int percent) { static final Rate USUAL = new Rate(%d);"
                + " static { dev.weft.values.identity.Constants.announce(USUAL, Rate.class); } }"
                + " List<Rate> rates = List.of(Rate.USUAL, new Rate(5));";
        String shown = "List.of(rates.get(0).percent, rates.get(0) == Rate.USUAL, rates.get(1) == Rate.USUAL)";
        assertThat(opened(members.formatted(5), members.formatted(5), shown)).isEqualTo("[5, true, false]");
        assertThat(opened(members.formatted(5), members.formatted(6), shown)).isEqualTo("[5, false, false]");
        assertThat(opened(members.formatted(5), "record Rate(long percent) {} List<Rate> rates;", "rates.get(0)"))
                .isEqualTo("Rate[percent=5]");
    }

    @Test
    void aConstantIsCopiedWhereItsClassCannotBeInitialised() throws Exception {
        String members =
                "record Job(int id) {} Object job = Client.STOP; boolean stops() { return job == Client.STOP; }"
                        + " static class Client { static final Job STOP = new Job(Integer.parseInt(\"%s\"));"
                        + " static { dev.weft.values.identity.Constants.announce(STOP, Client.class); } }";
        assertThat(opened(members.formatted("1"), members.formatted("1"), "stops()"))
                .isEqualTo("true");
        assertThat(opened(members.formatted("1"), members.formatted("?"), "job"))
                .isEqualTo("Job[id=1]");
    }

    @Test
    void aSortedCollectionFollowsAnEditOfItsKeysOrder() throws Exception {
        String members = "enum Mode { %s } TreeSet<Mode> modes = new TreeSet<>(List.of(Mode.values()));";
        assertThat(opened(members.formatted("SEA, AIR, RAIL"), members.formatted("RAIL, SEA, AIR"), "modes"))
                .isEqualTo("[RAIL, SEA, AIR]");
    }

    @Test
    void anAddedFieldFindsWhatItReadsReady() throws Exception {
        String members = "Map<String, Integer> rates = new HashMap<>(Map.of(\"km\", 7)); transient int tax = 2;"
                + " Line line = new Line(); class Line { int count = rates.size(); %s } %s";
        String added = members.formatted("int perKm = rates.getOrDefault(\"km\", 1) + tax;", "long fee = 10 * tax;");
        assertThat(opened(members.formatted("", ""), added, "List.of(line.perKm, fee)"))
                .isEqualTo("[9, 20]");
    }

    @Test
    void anAddedFieldMayNotChangeSavedData() throws Exception {
        String members = "List<String> orders = new ArrayList<>(List.of(\"a\"));";
        refused(members, members + " String first = orders.remove(0);")
                .hasMessageContainingAll("first", "changes saved data");
    }

    @Test
    void aConstantThatCanChangeIsSavedAsItIs() throws Exception {
        Version version = new Version("static class N { private int n; static final N ONE = new N();"
                + " static { dev.weft.values.identity.Constants.announce(ONE, N.class); } } N held = N.ONE;"
                + showing("List.of(++held.n, held == N.ONE)"));
        Object body = version.type.getConstructor().newInstance();
        byte[] before = version.codecs.codec.save(body);
        assertThat(body).hasToString("[1, true]");
        assertThat(version.load(before)).hasToString("[1, false]");
        assertThat(version.load(version.codecs.codec.save(body))).hasToString("[2, false]");
    }

    @Test
    void aMarkerStaysItselfUntilItIsEditedOrRemoved() throws Exception {
        String members = "static final java.time.Year NEVER = java.time.Year.of(%d); Object due = NEVER;"
                + " static { dev.weft.values.constant.ComparedConstants.announce(NEVER, Body.class, \"NEVER\"); } boolean never() { return due == NEVER; }";
        assertThat(opened(members.formatted(9999), members.formatted(9999), "due + never()"))
                .isEqualTo("9999true");
        assertThat(opened(members.formatted(9999), members.formatted(3000), "due + never()"))
                .isEqualTo("9999false");
        assertThat(opened(members.formatted(9999), "Object due;", "due")).isEqualTo("9999");
    }

    @Test
    void aSavedLambdaFindsItsOwnBodyOrIsRefused() throws Exception {
        String two = "Op op = pick(true); static Op pick(boolean b) { return b ? () -> 1 : () -> 2; }";
        assertThat(opened(
                        two,
                        "Op op; static Op pick(boolean b) { return b ? () -> 3 : !b ? () -> 2 : () -> 1; }",
                        "op.getAsInt()"))
                .isEqualTo("1");
        refused(two, "Op op; static Op pick(boolean b) { return b ? () -> 2 : () -> 4; }")
                .hasMessageContainingAll("Body.op", "lambda");
        assertThat(opened(
                        "Op op = one(); static Op one() { return () -> 1; }",
                        "Op op; static Op one() { return () -> 9; }",
                        "op.getAsInt()"))
                .isEqualTo("9");
    }
}
