# Bug 331: `export` wrote a refused order's small quantity with an exponent

**Found by:** a model that ran a venue's day on release 0.4.0.

**Symptom:** 38=0.0000001 was exported as `1E-7`, although a refused order's row has the terms that the broker sent.

**Cause:** `BigDecimal.toString` uses an exponent below 10^-6.

**Fix:** `RowWriter` writes decimals plainly in both formats. It costs nothing.

**Test:** `RowWriterTest.writesSmallDecimalWithoutExponent`.
