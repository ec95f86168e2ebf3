# Idle connections used up a console's open files (design/17)

A model's test found it.

- **How it showed.** With a limit of 1,024 files and 1,100 silent connections, a caller with the token got no answer.
- **Cause.** `Crowd` made room only past 10,000 connections, whatever the limit.
- **Fix.** Connections without a token get the quarter of the limit that a member's handshakes get. The supervisor's monitor has the same `Crowd`.
- **Test.** `ConsoleFilesTest`, seen failing.
- **Cost.** With a low limit, a large burst of new connections can close some that have not yet sent their first request.
