/**
 * The codecs of the JDK's classes, and the list of those that may be copied at all. To support another class, add a
 * case to the file for its sort, such as {@link dev.weft.values.jdk.JdkValues} or
 * {@link dev.weft.values.jdk.JdkCollections}. Start at {@link dev.weft.values.jdk.JdkCodecs}.
 */
package dev.weft.values.jdk;
