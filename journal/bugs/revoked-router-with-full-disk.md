# A revoked router with a full disk admitted nothing for a lease

**Found by.** A model that read the code.

**How it showed.** A router was down for a few seconds, was revoked, and returned with a full or read-only disk. It stayed `empty` for up to four cycles beside a running controller.

**Cause.** Only a saved plan ended a revocation.

**Fix.** The router resumes the plan that it has already saved. Its status says that it can, and its reply to a volatile fence reports the plan. The controller plans the others around that allowance,
reserves it by the rules for a sent plan, and then sends a fence with the router's boot nonce. A restart forgets that fence, and is revoked again.

Forwarding by an unsaved plan would break the promise that a plan survives a restart. An early safe plan would break the promise of three cycles.

**Cost.** One more replan, and an optional field in each of `Fence` and `RouterStatus`.

**Still open.** Plans that were frozen after the revocation make no room. A router that cannot verify its store has no plan that it may resume.

**Test.** `tests/controller/test_resumption.py`, with an expected failure for the freeze, and the case of this name.
