apiVersion: apps/v1
kind: Deployment
metadata:
  name: tidemark-worker
spec:
  replicas: 2
  selector:
    matchLabels: {app.kubernetes.io/name: tidemark, app.kubernetes.io/component: worker}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidemark, app.kubernetes.io/component: worker}
    spec:
      serviceAccountName: tidemark
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      # A busy worker on a server's machine slows commits.
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {app.kubernetes.io/name: tidemark, app.kubernetes.io/component: server}
      containers:
        - name: tidemark
          image: tidemark
          args:
            - node
            - --role=worker
            - --name=$(POD)
            - --store=$(STORE)
            - --allow=$(ALLOW)
            - --listen=0.0.0.0:7420
            - --url=http://$(POD_IP):7420
            - --dir=/tmp/node
            - --token-file=/etc/tidemark/cluster-token
            - --access-file=/etc/tidemark/access
          envFrom: [{configMapRef: {name: tidemark}}]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: TIDEMARK_JAVA_OPTS, value: "-Xmx9g -Xms9g -Xmn512m -XX:+UseParallelGC -XX:ActiveProcessorCount=8"}
          ports: [{name: http, containerPort: 7420}]
          resources:
            requests: {cpu: "8", memory: 11Gi, ephemeral-storage: 24Gi}
            limits: {memory: 11Gi}
          readinessProbe: {httpGet: {path: /health, port: http}, timeoutSeconds: 5}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: scratch, mountPath: /tmp}
            - {name: tokens, mountPath: /etc/tidemark, readOnly: true}
      volumes:
        - {name: scratch, emptyDir: {}}
        - {name: tokens, secret: {secretName: tidemark-tokens, defaultMode: 288}} # 0440
