# For clients.
apiVersion: v1
kind: Service
metadata:
  name: tidemark
spec:
  selector: {app.kubernetes.io/name: tidemark, app.kubernetes.io/component: server}
  ports: [{name: http, port: 7420, targetPort: http}]
---
# Gives each server the lasting name by which other nodes reach it.
apiVersion: v1
kind: Service
metadata:
  name: tidemark-servers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tidemark, app.kubernetes.io/component: server}
  ports: [{name: http, port: 7420, targetPort: http}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidemark-server
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tidemark, app.kubernetes.io/component: server}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tidemark-server
spec:
  replicas: 3
  serviceName: tidemark-servers
  podManagementPolicy: Parallel
  minReadySeconds: 15
  selector:
    matchLabels: {app.kubernetes.io/name: tidemark, app.kubernetes.io/component: server}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidemark, app.kubernetes.io/component: server}
    spec:
      serviceAccountName: tidemark
      # Otherwise the services would set variables that start with TIDEMARK_.
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tidemark, app.kubernetes.io/component: server}
      containers:
        - name: tidemark
          image: tidemark
          args:
            - node
            - --role=server
            - --name=$(POD)
            - --store=$(STORE)
            - --allow=$(ALLOW)
            - --listen=0.0.0.0:7420
            - --url=http://$(POD).tidemark-servers.$(NAMESPACE).svc:7420
            - --dir=/tmp/node
            - --token-file=/etc/tidemark/cluster-token
            - --access-file=/etc/tidemark/access
          envFrom: [{configMapRef: {name: tidemark}}]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: TIDEMARK_JAVA_OPTS, value: "-Xms8g -Xmx8g -XX:+AlwaysPreTouch -XX:+UseZGC -XX:ActiveProcessorCount=4"}
          ports: [{name: http, containerPort: 7420}]
          # No CPU limit: a throttled server misses its pings, and loses its tables.
          resources:
            requests: {cpu: "4", memory: 10Gi, ephemeral-storage: 20Gi}
            limits: {memory: 10Gi}
          readinessProbe: {httpGet: {path: /health, port: http}, periodSeconds: 2, timeoutSeconds: 2}
          # /health also fails while the store does, which no restart mends.
          livenessProbe: {tcpSocket: {port: http}, initialDelaySeconds: 60, failureThreshold: 6}
          # Time for the service to stop sending requests here.
          lifecycle: {preStop: {exec: {command: [sleep, "5"]}}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: scratch, mountPath: /tmp}
            - {name: tokens, mountPath: /etc/tidemark, readOnly: true}
      volumes:
        - {name: scratch, emptyDir: {}}
        - {name: tokens, secret: {secretName: tidemark-tokens, defaultMode: 288}} # 0440
