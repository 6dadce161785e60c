# A host with another language got the wrong exit code for a full disk

Found by a model that read the code for its assumptions about the JDK and Linux.

## How it showed

The German text of ENOSPC gave exit code 5, after which systemd does not restart a node. A model that tested daily
operation saw the same code for a port that was briefly in use.

## Cause

Java tells an errno only by its text, which the C library translates. `RestartPolicy` took every other I/O error for a
lasting one.

## Fix

The launcher sets `LC_MESSAGES=C`, and keeps the character set. A failed bind gives exit code 1.

## Test

`HostEnvironmentTest.launcherKeepsErrorTextsUntranslated` and `RestartPolicyTest.keepsRestartingWhilePortIsInUse`.
