package dev.weft.bench;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import dev.weft.local.UserError;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.CRC32C;

/** A {@link Report} as a file of JSON, with a checksum, to be carried between machines. */
final class ReportFile {
    private static final Gson GSON = new Gson();

    private ReportFile() {}

    static void write(Path file, Report report) {
        JsonObject json = GSON.toJsonTree(report).getAsJsonObject();
        json.addProperty("checksum", checksum(json));
        try {
            Files.writeString(file, json + "\n");
        } catch (IOException e) {
            throw new UserError("cannot write " + file + " (" + e + "); give --out a file that you may write", e);
        }
    }

    static Report read(Path file) {
        try {
            JsonObject json = JsonParser.parseString(Files.readString(file)).getAsJsonObject();
            if (!GSON.toJsonTree(Report.FORMAT).equals(json.get("format"))
                    || !Objects.equals(json.remove("checksum"), GSON.toJsonTree(checksum(json)))) {
                throw new JsonParseException("wrong format or checksum");
            }
            return GSON.fromJson(json, Report.class);
        } catch (IOException | JsonParseException | IllegalStateException e) {
            throw new UserError("cannot read " + file + " (" + e + "); give a file from `weft bench --out`", e);
        }
    }

    private static long checksum(JsonObject json) {
        CRC32C crc = new CRC32C();
        crc.update(json.toString().getBytes(StandardCharsets.UTF_8));
        return crc.getValue();
    }
}
