package dev.weft.models.keep.data;

/** An object's name. */
public record Key(int shard, int id) {}
