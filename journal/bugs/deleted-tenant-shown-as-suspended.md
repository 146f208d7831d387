# A deleted tenant was shown as suspended

**How it showed.** `status` of a tenant that was deleted while suspended advised `tenant resume`, which exits 1.

**Cause.** The mark stays in the view, and only the cluster's own status left out deleted tenants.

**Fix.** The tenant's status and the list of tenants leave the mark out too, from the moment when `tenant resume` is refused.

**Test.** `a_deleted_tenant_is_not_shown_as_suspended`.
