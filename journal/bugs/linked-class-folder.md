# A client's linked class folder was not scanned

**Find:** `polyglot/06`, by a model's test.

**How it showed.** With `-cp current`, where that is a link, a default method ran in the client and its writes were lost. Since [late interfaces are refused](nested-jar-default-method.md), the program was refused.

**Cause.** The agent's scan did not follow links. Nor did it see an archive whose name does not end in `.jar`, or the module path.

**Fix.** It reads what the JVM's loader does (`SystemClasses`), and like that passes over what cannot be opened.

**Tests.** `LaunchesTest`.

**Left.** An empty entry, as in `-cp $UNSET:app.jar`, is still not scanned, since it may stand for a whole disk. A shared class there is refused if it comes too late.
