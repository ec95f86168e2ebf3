package dev.weft.values.object;

import dev.weft.values.format.TypeLayout;
import dev.weft.values.naming.FormerNames;
import dev.weft.values.reflect.Supertypes;
import java.lang.reflect.Field;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The names that a saved value's classes and their supertypes had, and that today's code lacks. Each may have been renamed with no
 * annotation. A layout has only the hash of a field's type, so they are put into today's types to see whether that hash comes out.
 */
final class GoneNames {
    private static final Pattern WORDS = Pattern.compile("[^<>,\\[\\]\\s]+|.");
    private static final Pattern FIXED =
            Pattern.compile("java\\..*|\\W|extends|super|boolean|byte|char|short|int|long|float|double");

    /** A supertype is saved as the hash of its name, so each length up to this is tried. */
    private static final int LONGEST_NAME = 200;

    /** With more guesses than this, one might match by chance. */
    private static final int MOST_GUESSES = 1 << 16;

    /** To append it to a text multiplies that text's hash by {@code shift}, and adds {@code hash}. */
    private record Word(int hash, int shift) {
        static Word of(String text) {
            return new Word(text.hashCode(), text.chars().reduce(1, (shift, _) -> 31 * shift));
        }
    }

    private final ClassLoader loader;
    private final Set<Word> gone = new HashSet<>();

    GoneNames(Set<TypeLayout> saved, ClassLoader loader) {
        this.loader = loader;
        for (TypeLayout layout : saved) {
            if (layout.form() == TypeLayout.Form.OBJECT || layout.form() == TypeLayout.Form.ENUM) {
                add(layout);
            }
        }
    }

    private void add(TypeLayout layout) {
        Set<Integer> supertypes = new HashSet<>(layout.supertypes());
        try {
            Supertypes.of(Class.forName(FormerNames.current(loader, layout.name()), false, loader))
                    .forEach(supertypes::remove);
        } catch (ClassNotFoundException | NoClassDefFoundError _) {
            gone.add(Word.of(layout.name()));
        }
        for (int hash : supertypes) {
            IntStream.iterate(31, shift -> 31 * shift)
                    .limit(LONGEST_NAME)
                    .forEach(shift -> gone.add(new Word(hash, shift)));
        }
    }

    /** Whether the field's type has a name in it that the application could have changed. */
    static boolean mayBeIn(Field field) {
        return words(field.getGenericType().getTypeName()).stream().anyMatch(GoneNames::mayBeNew);
    }

    /** Whether the field's type has that hash, once some of its classes are given these names. */
    boolean explain(Field now, int savedHash) {
        return !gone.isEmpty()
                && FormerNames.ofType(loader, now.getGenericType().getTypeName()).stream()
                        .anyMatch(type -> hashesOf(type).contains(savedHash));
    }

    private Set<Integer> hashesOf(String type) {
        Set<Integer> hashes = Set.of(0);
        for (String word : words(type)) {
            Set<Word> choices = new HashSet<>(Set.of(Word.of(word)));
            if (mayBeNew(word) && (long) hashes.size() * gone.size() < MOST_GUESSES) {
                choices.addAll(gone);
            }
            Set<Integer> longer = new HashSet<>();
            hashes.forEach(hash -> choices.forEach(next -> longer.add(hash * next.shift + next.hash)));
            hashes = longer;
        }
        return hashes;
    }

    private static List<String> words(String type) {
        return WORDS.matcher(type).results().map(MatchResult::group).toList();
    }

    private static boolean mayBeNew(String word) {
        return !FIXED.matcher(word).matches();
    }
}
