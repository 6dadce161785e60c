# A snapshot download stopped a matcher whose `state/` was on another volume

Found by a model that tested consensus and storage, by reading.

**How it showed.** With `state/` as a link to another file system, a matcher stopped at the end of its download with
`AtomicMoveNotSupportedException`.

**Cause.** The files move from `incoming/` by a rename.

**Fix.** Across file systems, `FileDisk` copies the file beside its target, syncs and renames it, and only then deletes the source.
The same matcher then recovered.

**Test.** `DiskTest.renamesFileIntoSubdirectoryOnAnotherFileSystem`.

**Cost.** With such a layout, a download is written twice. The free space is still that of the data directory's own volume.
