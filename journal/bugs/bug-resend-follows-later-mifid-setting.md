# A resend followed a later `mifid_fields`

**Found by** a review against the rule that a resend has the body of its original.

**Symptom.** After `mifid_fields` changed, resends of earlier reports gained or lost the MiFID II fields.

**Cause.** A gateway encodes stored reports anew, with the session's present definition.

**Fix.** The matchers keep the last ExecID and session epoch before each of a session's last 15 changes, and send them with its definition. A report or pending notice
follows the setting under which it was created, and so does the audit trail. A flag in the report would not do, since drop copies with other settings share it.
