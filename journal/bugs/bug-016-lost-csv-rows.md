# `apply-config` undid commands that its files lacked

Found by a model that tested upgrades and daily operation.

## How it showed

Of 16 halts, eight at a time, some were missing from `instruments.csv`, and the next `apply-config` resumed those
symbols. An older copy of the files restored old passwords in the same way.

## Cause

Each command read, changed and renamed the file without a lock. `apply-config` could not tell an edited row from a stale
one.

## Fix

`ConfigLock` covers a command from its first read of `cluster.toml` to its last write. The cluster counts the *revision*
of its definitions, and `definitions.revision` holds the last one that a copy of the files includes. `apply-config`
refuses to change an existing row from a copy that is behind. One restored file leaves the revision as it is, so a
changed `password_hash`, which only `sessions rekey` generates, is refused too, unless the files are ahead of the
cluster after a loss of data. `--overwrite` applies both.

| other option | why not |
| --- | --- |
| A revision column in each row | `apply-config` would have to rewrite the operator's files. |
| Skip a row whose fingerprint was applied before | An operator who edits a row back would be ignored, with exit code 0. |
| A copy of the last applied rows, for a three-way merge | After a restore, every lost command would look like a concurrent one. |

One file that is restored inside a current copy is the same as an edit, and is applied, except for its passwords.

## Test

`ConcurrentCommandsTest.concurrentCommandsEqualSerialOrderInClusterAndFiles` and
`olderCopyUndoesNoCommandWithoutOverwrite`.

## Cost

Commands in one directory run one at a time. A script that applies a fresh checkout of the files must keep
`definitions.revision` or pass `--overwrite`. Cluster version 4 adds two fields to `OperatorCommand`, one to
`NodeStatus`, and one state region.
