package dev.weft.cli;

import picocli.CommandLine;

/** Names of nodes, clients and machines end up in logs and file names, so they are plain. */
final class Names implements CommandLine.ITypeConverter<String> {
    @Override
    public String convert(String name) {
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9._:-]{0,99}")) {
            throw new CommandLine.TypeConversionException(
                    "a name has up to 100 letters, digits and . _ : - and starts with a letter or digit");
        }
        return name;
    }
}
