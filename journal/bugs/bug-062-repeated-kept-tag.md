# One order's fields made stock engines reject its drop copies

**Found by** a model that tested the FIX session layer.

**Symptom.** QuickFIX/J rejected the reports of an order with a kept user-defined tag twice, or with 803=99999999999.

**Cause.** The validator allows repeats of user-defined tags and integers of 64 bits, and reports echoed both.

**Fix.** Such a request gets a Reject, with 373=13 or 373=6. Keeping only the first occurrence would have dropped a regulatory field of an
accepted order.

**Tests.** `RegulatoryFieldsTest.repeatedKeptTagIsRejected` and `FixValidatorTest.namesFaultAndTagInFix42`. The script holds.

**Cost.** A private repeating group cannot have a kept tag in more than one entry. Orders that an earlier release accepted keep their fields.
