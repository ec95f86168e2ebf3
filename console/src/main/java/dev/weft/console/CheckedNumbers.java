package dev.weft.console;

import java.math.BigDecimal;
import tools.jackson.core.JsonParser;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.util.JsonParserDelegate;

/** Refuses a number outside its type's range. Jackson would wrap a byte, and make infinity or zero of a fraction. */
final class CheckedNumbers extends JsonParserDelegate {
    CheckedNumbers(JsonParser parser) {
        super(parser);
    }

    @Override
    public byte getByteValue() {
        int value = getIntValue();
        if (value != (byte) value) {
            throw outOfRange("byte");
        }
        return (byte) value;
    }

    @Override
    public float getFloatValue() {
        return (float) checked(Float.parseFloat(getString()), "float");
    }

    @Override
    public double getDoubleValue() {
        return checked(Double.parseDouble(getString()), "double");
    }

    private double checked(double nearest, String type) {
        BigDecimal exact = getDecimalValue();
        if (Double.isInfinite(nearest) || (nearest == 0 && exact.signum() != 0)) {
            throw outOfRange(type);
        }
        return nearest;
    }

    private StreamReadException outOfRange(String type) {
        return new StreamReadException(this, getString() + " is outside the range of a " + type);
    }
}
