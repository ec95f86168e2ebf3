package dev.weft.tests;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes a plain class whose methods call, wait and throw in the middle of statements, with parts of the state and other objects in their
 * variables and among their operands. A method calls only those before it, so every call ends.
 */
final class RandomMethods {
    private static final int METHODS = 40;
    private static final Pattern CALL = Pattern.compile("CALL");

    /** These change neither the state nor anything that may be a part of it. */
    private static final List<String> READING = """
            r += CALL;
            r += 31 * r + count + CALL + count;
            r += numbers[CALL & 3];
            r += numbers.length + CALL;
            r += grid[x & 1][CALL & 1];
            r += cell.value + CALL + cell.value;
            r += recent.size() + CALL + recent.getFirst();
            r += counts.getOrDefault(CALL & 3, 0);
            r += a[0] + c.value + (a == numbers ? 1 : 0) + (c == cell ? 2 : 0);
            a = numbers;
            a = grid[x & 1];
            c = cell;
            c = cells[x & 1];
            { String seen = label; r += CALL; r += seen == label ? 1 : 0; }
            { Pair seen = pair; r += CALL; r += seen == pair ? 1 : 0; }
            { Pair none = NONE; r += CALL; r += none == NONE ? 1 : 0; }
            { Kind seen = kind; r += CALL; r += seen == kind ? 1 : 0; }
            { int[] own = {x}; int[][] both = {own, own}; r += CALL; both[0][0]++; r += both[1][0] + own[0]; }
            { Cell own = new Cell(); own.next = own; own.value = CALL; r += own.next.value; }
            { List<Integer> own = new ArrayList<>(); own.add(CALL); own.add(CALL); r += own.hashCode(); }
            { Owner own = new Owner(this); r += CALL; r += own.node().count + (own.node() == this ? 1 : 0); }
            { StringBuilder own = new StringBuilder().append(CALL); r += own.append(x).toString().hashCode(); }
            for (int i = 0; i < 2; i++) { r += CALL; }
            try { r += CALL; } catch (IllegalStateException e) { r += e.getMessage().hashCode(); }
            if (x % 5 == 0) { throw new IllegalStateException("at " + r); }
            if (x % 7 == 0) { Outside.steps++; }
            r += Thread.holdsLock(this) ? 1 : 0;""".lines().toList();

    private static final List<String> WRITING = """
            count += CALL;
            count = CALL;
            count = 31 * count + r;
            numbers[x & 3] = CALL;
            numbers[x & 3] += CALL;
            numbers[CALL & 3] = x;
            numbers[x & 3] = x > 50 ? CALL : 1;
            numbers[x & 3] = helper(o, x);
            numbers[x & 3] = nap();
            numbers = new int[] {x, CALL, 2, 3};
            numbers = a;
            grid[x & 1][1] = CALL;
            cell.value = CALL;
            cell.value += CALL;
            cells[x & 1] = new Cell();
            cell = c;
            a[0] += CALL;
            c.value += CALL;
            label = "x".repeat(70) + x;
            pair = new Pair(x, CALL);
            kind = Kind.values()[CALL & 1];
            recent.add(CALL); recent.removeFirst();
            counts.merge(x & 3, CALL, Integer::sum);
            r += nap();
            notifyAll();
            synchronized (this) { count += CALL; }
            try { r += CALL; } finally { count++; }""".lines().toList();

    private record Field(String type, String name, String value) {}

    private static final List<Field> FIELDS = List.of(
            new Field("int[]", "numbers", "new int[4]"),
            new Field("Cell", "cell", "new Cell()"),
            new Field("String", "label", "\"\""),
            new Field("int[][]", "grid", "new int[2][4]"),
            new Field("List<Integer>", "recent", "new ArrayList<>(List.of(1, 2))"),
            new Field("Kind", "kind", "Kind.A"),
            new Field("Cell[]", "cells", "{new Cell(), new Cell()}"),
            new Field("Pair", "pair", "new Pair(1, 1)"),
            new Field("Map<Integer, Integer>", "counts", "new TreeMap<>()"));

    /** With more, a state would be too large for a trial. */
    private static final int FIELDS_OF_A_CLASS = 3;

    private final Random random;
    private final List<Field> fields;

    /** The first three seeds have all the fields between them. */
    private RandomMethods(int seed) {
        random = new Random(seed);
        List<Field> all = new ArrayList<>(FIELDS);
        if (seed * FIELDS_OF_A_CLASS < all.size()) {
            Collections.rotate(all, -seed * FIELDS_OF_A_CLASS);
        } else {
            Collections.shuffle(all, random);
        }
        fields = all.subList(0, FIELDS_OF_A_CLASS);
    }

    /** The class {@code NodeN}. Its static {@code run} gives a line for each method, with all its replies and the states that it has left. */
    static String source(int seed) {
        RandomMethods methods = new RandomMethods(seed);
        String cases = IntStream.range(0, METHODS)
                .mapToObj(i -> "case %d -> from.m%d(to, x, new int[4], new Cell());".formatted(i, i))
                .collect(Collectors.joining("\n"));
        return """
                import java.util.*;

                @dev.weft.Shared
                public class Node {
                    enum Kind { A, B }
                    record Pair(int left, int right) {}
                    record Owner(Node node) {}
                    static class Cell { int value; Cell next; public String toString() { return "" + value; } }
                    static class Outside { static int steps; }
                    static final Pair NONE = new Pair(0, 0);

                    long count;
                    FIELDS_HERE

                    public synchronized String describe() { return Arrays.deepToString(new Object[] {count, NAMES_HERE}); }

                    public synchronized int add(int x) { count += x; return (int) count; }
                    private int helper(Node o, int x) { return 1 + o.add(x); }
                    private int nap() throws InterruptedException { wait(1); return (int) count; }

                    METHODS_HERE

                    public static List<String> run(int rounds) throws InterruptedException {
                        Random random = new Random(1);
                        List<String> lines = new ArrayList<>();
                        for (int method = 0; method < COUNT_HERE; method++) {
                            StringBuilder line = new StringBuilder("Node.m" + method);
                            Node from = dev.weft.Weft.get(Node.class, "{a}" + method);
                            List<Node> all = List.of(from, dev.weft.Weft.get(Node.class, "{a}near" + method),
                                    dev.weft.Weft.get(Node.class, "b" + method), dev.weft.Weft.get(Node.class, "c" + method));
                            for (int round = 0; round < rounds; round++) {
                                Node to = all.get(round < rounds - 2 ? 1 + round % 3 : 0);
                                int x = random.nextInt(100);
                                try {
                                    line.append(' ').append(switch (method) { CASES_HERE default -> 0; });
                                } catch (IllegalStateException e) {
                                    line.append(' ').append(e.getMessage());
                                }
                            }
                            all.forEach(node -> line.append(' ').append(node.describe()));
                            lines.add(line.toString());
                        }
                        return lines;
                    }
                }
                """.replace(
                        "METHODS_HERE",
                        IntStream.range(0, METHODS).mapToObj(methods::method).collect(Collectors.joining("\n")))
                .replace(
                        "FIELDS_HERE",
                        methods.fields.stream()
                                .map(field -> "%s %s = %s;".formatted(field.type, field.name, field.value))
                                .collect(Collectors.joining(" ")))
                .replace("NAMES_HERE", methods.fields.stream().map(Field::name).collect(Collectors.joining(", ")))
                .replace("CASES_HERE", cases)
                .replace("COUNT_HERE", "" + METHODS)
                .replace("Node", "Node" + seed);
    }

    private String method(int number) {
        int kind = random.nextInt(5);
        String body = switch (kind) {
            case 0 -> statements(number, false);
            case 1 ->
                statements(number, false) + " synchronized (this) { " + statements(number, true) + " } "
                        + statement(number, READING);
            default -> statements(number, true);
        };
        return "public %s int m%d(Node o, int x, int[] a, Cell c) throws InterruptedException { int r = x; %s return r; }"
                .formatted(kind > 1 ? "synchronized" : "", number, body);
    }

    private String statements(int method, boolean holds) {
        return IntStream.range(0, random.nextInt(1, 4))
                .mapToObj(_ -> statement(method, holds && random.nextInt(3) > 0 ? WRITING : READING))
                .collect(Collectors.joining(" "));
    }

    private String statement(int method, List<String> choices) {
        List<String> fitting = choices.stream().filter(this::usesOnlyItsFields).toList();
        return CALL.matcher(fitting.get(random.nextInt(fitting.size()))).replaceAll(_ -> call(method));
    }

    private boolean usesOnlyItsFields(String statement) {
        List<String> words = List.of(statement.split("\\W+", -1));
        return FIELDS.stream().allMatch(field -> fields.contains(field) || !words.contains(field.name));
    }

    /** The callee is given this object, so its own calls are callbacks. */
    private String call(int method) {
        return method == 0 || random.nextInt(3) > 0
                ? "o.add(x)"
                : "o.m%d(this, x + 1, new int[4], new Cell())".formatted(random.nextInt(method));
    }
}
