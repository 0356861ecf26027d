# L17: a move freed the only good copy of a fragment

Found by the outside review of `0f9f5e8`.

**Cause.** A move ends by giving up one of a slot's two nodes because the other lists the fragment. A listing did not
check the bytes, so a corrupt copy counted.

**Fix.** When a slot names more than one node, the steward has them verify what they list, as a trim does. That is safe
because it only trusts less: a corrupt fragment is dropped and counts as missing.

**Tests.** `TwoCopies.*`, and `spec/parking.pml`.

**Cost (reasoned).** Each pass over a moving slot checksums that slot's fragments on both nodes, in pages of bounded size
and as idle work. The extent's other slots are not verified, since a move leaves out only fragments beyond a block's n.
