# Fencing a replaced matcher

## Problem

At a site that is cut off, nobody can power a host off. Its matchers then [form a second majority](../bugs/bug-113-replace-matcher-does-not-fence.md).
The recovery gate already treats a replacement as a lost disk. What was missing is that the old disk really is lost.

## Where a generation lives

| option | outcome |
| --- | --- |
| A committed entry raises it, and the state holds it | The first plan. A new entry needs cluster version 5, which a dead matcher keeps from being activated, so it could not be replaced during an upgrade. A forced recovery has no log to agree on, and would need a second mechanism. The handshake needs the value before any snapshot is loaded, and gateways have no log, so the identity file needs a copy anyway. A backup would carry generations into another cluster. |
| Revoke the old key | It depends on every host's credentials file, and a shared secret has no key to revoke. |
| A vector in each identity file that only rises, merged by maximum | Chosen. Fencing equals stopping a process for good, which is always safe, so it needs durability on a quorum but no order. |

The log would have made concurrent commands' generations differ. The command's time in microseconds does that instead, and the higher
one wins. The command still requires a leader with a majority of the other matchers, so that it never takes away a needed voter.

## The argument

A quorum has stored the generation before the command succeeds, and each of its members has told its peers before its next vote or
acknowledgement. A quorum that includes the old process shares another member with it. The candidate or leader that counts that
member has therefore closed the old link, which voids all that came from it, or is the old process and has stopped.
Refusing the old process pairwise is not enough: a leader that missed the command could count both it and a member that knows.

Closing every link on a change would spread the vector through handshakes alone, but costs an election. An update is one frame on
each open link instead.

## What the model found

`FencingModel` first let the command succeed on a bare majority of the matchers. With three, it found this loss: matcher-1 is restored
to a disk that has forgotten the replacement, and the gateway has not heard of it. The gateway vouches for {old 0, 1}, which confirms an
entry. {new 0, 2} then elects a leader without that entry. So the command also needs a gateway or a spare matcher, as a committed
operator's command does.

| matchers | second replacement | elections, commits | states |
| --- | --- | --- | --- |
| 3 | The same slot | 3, 3 | 1,090,188 |
| 3 | Another slot | 3, 3 | 1,426,107 |
| 5 | The same slot | 2, 2 | 6,392,807 |
| 5 | Another slot | 2, 2 | 18,967,322 |

No state violates an invariant. Without the fence, or without the gate's allowance for a stale disk, it finds a second majority. Without the exchange
between matchers, the gateway's refusal or the command's condition, it finds a fenced process in a quorum.

The model is not the code. An election, a commit and the gate's evidence are each one atomic step, so messages in flight and link epochs
are left to the simulation. It has one gateway, one stale disk and no forced recovery. States are compared by 64-bit fingerprints.

## A forced recovery

Raising the absent matchers' generations would make every later empty directory need a new `cluster.toml`, in the middle of a disaster.
A forced recovery has one generation of its own instead, which an empty directory adopts when it joins. The command first marks every
reachable matcher as a survivor, and only then raises that value: in one step, the first survivor would fence the second.

## Who is believed

- Only matchers and operators. Otherwise one compromised gateway or learner could fence every disk for good.
- Only matchers of the same `holdfast format`. A directory that is not yet bound merges nothing, or it could carry another cluster's
  forced recovery into this one.
- A fenced matcher does not store that it is fenced, so its directory stays usable as a last copy.

A matcher with a low ID dials nobody, and would never learn. It now repeats its announcement to each higher ID while they have no link.
