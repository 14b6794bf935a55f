# UNTESTED: this manifest has not been applied to a cluster.
#
# Set the image, the store and the region, then create the two secrets:
#   kubectl create secret generic coldtier-api-keys --from-file=keys.json
#   kubectl create secret generic coldtier-storage \
#     --from-literal=AWS_ACCESS_KEY_ID=... --from-literal=AWS_SECRET_ACCESS_KEY=...
apiVersion: v1
kind: Service
metadata:
  name: coldtier
spec:
  selector: { app: coldtier }
  ports:
    - { name: api, port: 8080 }
---
apiVersion: v1
kind: Service
metadata:
  name: coldtier-nodes
spec:
  clusterIP: None
  # The metrics of an unready pod are the ones that matter.
  publishNotReadyAddresses: true
  selector: { app: coldtier }
  ports:
    - { name: api, port: 8080 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: coldtier
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: coldtier }
---
# Namespaces follow a node's name, so a stable name and volume keep its disk cache useful.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coldtier
spec:
  serviceName: coldtier-nodes
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: coldtier }
  template:
    metadata:
      labels: { app: coldtier }
    spec:
      # 5 s of preStop, 20 s of --handover-timeout, 35 s to drain and 100 s for a slow write.
      terminationGracePeriodSeconds: 160
      # Service links would set variables that start with COLDTIER_.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001 }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: coldtier }
      containers:
        - name: coldtier
          image: coldtier:0.5.0
          ports:
            - { name: api, containerPort: 8080 }
          envFrom:
            - secretRef: { name: coldtier-storage }
          env:
            - name: COLDTIER_ADVERTISE
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
            - name: COLDTIER_NODE_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - { name: COLDTIER_STORE, value: "s3://BUCKET/PREFIX" }
            - { name: AWS_REGION, value: us-east-1 }
            - { name: COLDTIER_API_KEYS_FILE, value: /etc/coldtier/keys.json }
            - { name: COLDTIER_THREADS, value: "4" }
            - { name: COLDTIER_MEMORY_CACHE_SIZE, value: 6GiB }
            - { name: COLDTIER_DISK_CACHE_SIZE, value: 150GiB }
          resources:
            # No CPU limit: throttling would pause the thread that renews the lease.
            requests: { cpu: "4", memory: 9Gi }
            limits: { memory: 9Gi }
          # Unlike /readyz, this keeps the pods in the Service during an outage of the store.
          readinessProbe:
            httpGet: { path: /readyz/reads, port: api }
            periodSeconds: 1
          # The port opens only after the start-up check of the store.
          startupProbe:
            httpGet: { path: /healthz, port: api }
            periodSeconds: 1
            failureThreshold: 300
          livenessProbe:
            httpGet: { path: /healthz, port: api }
            timeoutSeconds: 5
          lifecycle:
            # The Service stops sending requests before the node closes its port.
            preStop: { exec: { command: [sleep, "5"] } }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: cache, mountPath: /var/cache/coldtier }
            - { name: api-keys, mountPath: /etc/coldtier, readOnly: true }
      volumes:
        - name: api-keys
          secret: { secretName: coldtier-api-keys }
  volumeClaimTemplates:
    - metadata: { name: cache }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 200Gi }
