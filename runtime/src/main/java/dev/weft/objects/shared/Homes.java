package dev.weft.objects.shared;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells the application's classes from its libraries', even in one jar. A class's <em>home</em> is the start of its package's
 * name, such as {@code com.acme} or {@code planner}. The application's homes are those in which some class names Weft.
 */
public final class Homes {
    private static final Pattern HOME = Pattern.compile("((com|org|net|dev|edu|gov|[a-z]{2})[./])?([^./]+[./])?");
    private static final Set<String> APPLICATIONS = ConcurrentHashMap.newKeySet();

    private Homes() {}

    /** The name may have dots or slashes, here and below. */
    public static void addApplications(String className) {
        APPLICATIONS.add(of(className));
    }

    public static boolean isApplications(String className) {
        return APPLICATIONS.contains(of(className));
    }

    public static boolean isLibrarys(Class<?> type) {
        // A lambda's class has a slash in its name.
        return type.getClassLoader() != null
                && !isApplications(type.getNestHost().getName());
    }

    private static String of(String className) {
        Matcher home = HOME.matcher(className);
        return home.lookingAt() ? home.group().replace('/', '.') : "";
    }
}
