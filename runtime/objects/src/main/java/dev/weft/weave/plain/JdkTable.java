package dev.weft.weave.plain;

import dev.weft.weave.plain.Effect.Gives;
import dev.weft.weave.plain.Effect.Trait;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** The resource {@code jdk-methods.txt}, whose top explains its form. */
final class JdkTable {
    static final String ANY = "*";

    private static final Map<String, Listed> TYPES = read();

    /** @param effects by a method's name, with or without its number of parameters; empty for one that is taken out */
    record Listed(boolean isValue, boolean isLeaf, List<Map<String, Optional<Effect>>> effects) {
        static final Listed NONE = new Listed(false, false, List.of());
    }

    private JdkTable() {}

    /** Internal names. One that ends in {@link #ANY} stands for a package. */
    static Set<String> types() {
        return TYPES.keySet();
    }

    static Listed of(String type) {
        Listed named = TYPES.get(type);
        return named != null ? named : TYPES.getOrDefault(Types.packageOf(type) + ANY, Listed.NONE);
    }

    private static Map<String, Listed> read() {
        Map<String, Listed> types = new HashMap<>();
        Map<String, Optional<Effect>> block = new HashMap<>();
        for (String line : text().lines().toList()) {
            if (line.isBlank() || line.startsWith("#")) {
                block = new HashMap<>();
                continue;
            }
            List<String> head = words(line.substring(0, line.indexOf(':')));
            for (String name : words(line.substring(line.indexOf(':') + 1))) {
                if (line.startsWith(" ")) {
                    block.put(name, head.contains("never") ? Optional.empty() : Optional.of(effect(head)));
                } else {
                    boolean isValue = head.contains("value");
                    types.computeIfAbsent(
                                    head.getLast().replace('.', '/') + "/" + name,
                                    _ -> new Listed(isValue, isValue || head.contains("leaf"), new ArrayList<>()))
                            .effects
                            .addFirst(block);
                }
            }
        }
        return types;
    }

    private static Effect effect(List<String> words) {
        Set<Integer> changed = new HashSet<>();
        Set<Trait> traits = EnumSet.noneOf(Trait.class);
        for (String word : words.subList(1, words.size())) {
            if (Character.isDigit(word.charAt(0))) {
                changed.add(Integer.parseInt(word));
            } else {
                traits.add(Trait.valueOf(word.toUpperCase(Locale.ROOT)));
            }
        }
        Gives gives = Gives.valueOf(words.getFirst().toUpperCase(Locale.ROOT));
        return gives == Gives.OUTSIDE ? Effect.OUTSIDE : new Effect(gives, changed, traits);
    }

    private static List<String> words(String text) {
        return Arrays.asList(text.strip().split(" +"));
    }

    private static String text() {
        try (InputStream in = Objects.requireNonNull(JdkTable.class.getResourceAsStream("jdk-methods.txt"))) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
