# Under `LC_ALL=C` a path with accents failed obscurely, or named another folder

It had no script. A model's test found it.

**How it showed.** `--dir /tmp/é` gave an `InvalidPathException`. Trying it showed worse: inside such a folder, `weft init --dir x` wrote its keys to a new folder named `??`.

**Cause.** The JVM decodes arguments and the working folder by the locale, and puts U+FFFD for what it cannot read.

**Fix.** Every path option refuses a path that has that character once it is made absolute, and names the locale.

**Test.** `ArgumentsTest.aPathThatTheLocaleCannotSpellIsRefusedAndNoOtherIsUsed`.

**Cost.** None is known. No speed was measured.
