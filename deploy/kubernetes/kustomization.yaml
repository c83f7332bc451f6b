apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [config.yaml, servers.yaml, workers.yaml]
images:
  - name: tidemark
    newName: registry.example.com/tidemark
    newTag: 0.6.0
