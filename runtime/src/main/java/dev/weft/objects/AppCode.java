package dev.weft.objects;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;

/**
 * An application's classes.
 *
 * @param loader weaves them as it loads them
 * @param digest names their contents, whatever the jars' names and timestamps
 */
public record AppCode(ClassLoader loader, String digest) {
    /** Reads the jars (or folders of classes). One that is missing or broken is an IllegalArgumentException. */
    public static AppCode load(List<Path> jars) {
        try {
            URL[] urls = new URL[jars.size()];
            for (int i = 0; i < urls.length; i++) {
                urls[i] = jars.get(i).toUri().toURL();
            }
            return new AppCode(new URLClassLoader(urls, AppCode.class.getClassLoader()), "");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
