# In an ASCII locale `weft run` turned two keys into one (objects/10)

A model's test found it.

- **How it showed.** Under `LC_ALL=C` a program got the same text for `Münster` and `Mönster`, and wrote to a third object.
- **Cause.** The check of the locale left out the program's arguments, so that they came as they do from `java`.
- **Fix.** `Main` checks every word before it runs a command. A converter did not do, since picocli calls a word of a list unmatched when its converter refuses it.
- **Test.** `ArgumentsTest.aProgramIsNotRunWithAnArgumentThatTheLocaleCannotSpell`, seen failing.
- **Cost.** Such a command now exits with 2. Set `LC_ALL=C.UTF-8`.
