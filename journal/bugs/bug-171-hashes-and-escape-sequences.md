# Bug 171: a read-only key is sent every password hash, and `export` prints a broker's escape sequences

**Found by:** a model that tested hostile and oversized input.

**Symptom:** The replies to a read-only `sessions list` had 8 of 8 hashes. An Account with ESC sequences erased the previous row of `export trades` on a terminal.

**Cause:** `Listings` copied the whole definition. `RowWriter` guarded only against spreadsheets.

**Fix:** From cluster version 6, a read-only link gets a fingerprint without the salt, which `apply-config --dry-run` compares with that of the file's hash. CSV has each ASCII control
character, except tab, CR and LF, as its Unicode picture. A broker's text is ISO 8859-1, so that loses nothing.

A C1 control has no picture, so CSV has its code in angle brackets, and JSON Lines escapes all that is not ASCII.

**Rejected:** Keeping the C1 controls that are part of a broker's UTF-8: `Û` is C3 9B, and so gives a terminal a CSI too.

**Test:** `CredentialsTest.checkPasswordHashesAreHidden`, `RowWriterTest.writesControlCharactersAsTheirPictures` and `escapesC1ControlCharactersInBothFormats`.

**Cost:** One SHA-256 for each listed session, and one more scan of each CSV cell. A reader of CSV must replace the codes before it decodes a broker's UTF-8.
