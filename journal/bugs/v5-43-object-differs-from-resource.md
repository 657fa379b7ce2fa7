# V5-43: a cluster-wide role binding committed under a harmless name

## Found

Found by a model that tested the decisions and the gate on real processes.

## How it showed

A change named a RoleBinding in the namespace `dev`, while its member `object` was a ClusterRoleBinding or one in `kube-system`. It committed.

## Cause

The policy read `kind`, `namespace` and `name` of the content, and never compared them with the object that an executor applies.

## Fix

The `match` of the role-binding and network-policy policies requires that the object's kind and metadata, if it has them, are those of the content. Otherwise the change escalates.

## Test

`TestKubernetesObjectMustBeTheNamedOne`.

## Cost

The policy gets a new revision, so a running log needs `--shipped-policies` and new votes.
