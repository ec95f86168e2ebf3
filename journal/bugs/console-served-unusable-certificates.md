# The console served certificates that could not work (fixed)

**How it showed.** It started with an expired certificate, or with another certificate's key, and ignored their replacement.

**Fix.** `TlsIdentity` checks the dates and the usage, and then shakes hands with itself in memory, which needs no list of key types. `CertificateFiles`
compares the files' contents every 2 s. A watch on the folder or on modification times would miss a swapped symbolic link. The two files cannot change
at once, so the last good pair stays in use meanwhile.

**Not checked.** The certificate's names, since the console cannot know by which it is reached, and its issuers' dates, since a client may know another path.

**Tests.** `CertificateFilesTest`, and the two tests of TLS in `HttpApiTest`.
