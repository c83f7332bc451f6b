# The secret tidemark-tokens is yours to make: see docs/deployment.md.
apiVersion: v1
kind: ConfigMap
metadata:
  name: tidemark
data:
  STORE: s3://lake/tidemark
  ALLOW: s3://lake/shipments
  AWS_REGION: eu-west-1
---
# Bind it to a role that may use the store.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: tidemark
automountServiceAccountToken: false
