# A stale editor buffer undid a halt or a disable

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** `instruments.csv` was read before `instruments halt`, and saved after it. `apply-config` resumed the symbol and
exited with 0. The same steps enabled a disabled session.

**Cause.** The [revision](bug-016-lost-csv-rows.md) covers the whole copy, so one old file looks like an edit.

**Fix.** `halt` and `disable` list their row in `definitions.restrictions`, and `resume` and `enable` remove it. A file that would
lift a listed restriction is a conflict. Refusing every such row was rejected, because operators also set halts in the file.
A stale buffer can still bring back a halt that a command has lifted, which `apply-config` prints.

**Test.** `ConcurrentCommandsTest.staleEditorBufferUndoesNoHaltOrDisable`.

**Cost.** One more file. An intended edit that lifts a command's halt has the same bytes, so it needs `resume` or `--overwrite`.
