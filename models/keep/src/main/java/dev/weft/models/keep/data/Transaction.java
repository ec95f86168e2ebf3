package dev.weft.models.keep.data;

import java.util.List;

/** The objects that change together, and the key that says whether they did. */
public record Transaction(Key decision, List<Key> objects) {}
