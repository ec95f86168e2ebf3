package dev.weft.kestrel;

/** What a carrier asks for hauling a shipment with that vehicle. */
public record Offer(String carrier, String vehicle, int price) {}
