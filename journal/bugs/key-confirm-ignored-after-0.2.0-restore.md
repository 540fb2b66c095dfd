# `key confirm` had no effect in a cluster that 0.2.0 had restored

**Found by** an independent model tester of the operator's tools.

**How it showed.** After the upgrade and `key confirm`, the revoked key worked and its replacement was refused.

**Cause.** Such a cluster is still in generation 0, which always counts as confirmed, so no replica loaded `public.keys` again.

**Fix.** That of `second-key-confirm-ignored.md`.

**Test.** The case of generation 0 in that test. The reproduction passes on 696ae86.
