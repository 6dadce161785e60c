# A read-only operator could run `sessions move`

Found by a model that tested access, budgets and fairness.

**How it showed.** For a session that was not logged on, the command rewrote the local `brokers.csv` and exited with 0.

**Cause.** The nodes check the role, and that case sends them no command.

**Fix.** The command checks its own credential's role first.

**Test.** `CredentialsTest`.

**Cost.** None.
