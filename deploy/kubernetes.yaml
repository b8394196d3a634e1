# Three voters, read replicas that scale with their load, routers and a nightly backup, with TLS.
# docs/kubernetes.md lists the image, the two Secrets and the metric that they need.
#
# These manifests have never been applied to a Kubernetes cluster. A test validates them against the
# schema, and runs their containers' commands and probes as local processes.
#
# Once the three voters run:
#
#   kubectl exec vecgraft-voter-0 -- vecgraft init
#
# Never put that command in a hook or a Job that repeats: after a loss of all volumes, it would
# create an empty cluster. A pod that has lost its volume rejoins without it.
apiVersion: v1
kind: ConfigMap
metadata:
  name: vecgraft
data:
  # Give each cluster, and each restore of a backup, its own name.
  VECGRAFT_CLUSTER_NAME: products-1
  # Mounted without subPath, these files reload when their Secret changes.
  VECGRAFT_PASSWORD_FILE: /secret/password
  VECGRAFT_USERS_FILE: /secret/users
  VECGRAFT_TLS_CERT_FILE: /tls/tls.crt
  VECGRAFT_TLS_KEY_FILE: /tls/tls.key
  VECGRAFT_TLS_CA_FILE: /tls/ca.crt
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: vecgraft-backup
data:
  VECGRAFT_BACKUP_URL: s3://YOUR-BUCKET/products
  VECGRAFT_BACKUP_ENDPOINT: https://s3.example.com
  VECGRAFT_BACKUP_REGION: us-east-1
  VECGRAFT_BACKUP_CREDENTIALS_FILE: /secret/backup-credentials
---
# Voters must find one another before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  name: vecgraft-voter
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: vecgraft, role: voter }
  ports:
    - { name: resp, port: 6379 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: vecgraft-voter
spec:
  serviceName: vecgraft-voter
  replicas: 3
  # `vecgraft init`, and a restart of the whole cluster, need all voters running.
  podManagementPolicy: Parallel
  # With Parallel, a rolling update stops a voter although another one is down. An eviction obeys the
  # disruption budget, so docs/kubernetes.md replaces the pods that way.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: vecgraft, role: voter }
  template:
    metadata:
      labels: { app: vecgraft, role: voter }
    spec:
      # A Service named vecgraft would otherwise define VECGRAFT_PORT.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001 }
      terminationGracePeriodSeconds: 40
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: vecgraft, role: voter }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app: vecgraft, role: voter }
      containers:
        - name: vecgraft
          image: vecgraft:0.5.0
          args: [server]
          envFrom:
            - configMapRef: { name: vecgraft }
            - configMapRef: { name: vecgraft-backup }
          env:
            - name: NAMESPACE
              valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - { name: VECGRAFT_ADVERTISE, value: "$(POD_NAME).vecgraft-voter.$(NAMESPACE).svc:6379" }
            - name: VECGRAFT_VOTERS
              value: vecgraft-voter-0.vecgraft-voter.$(NAMESPACE).svc:6379,vecgraft-voter-1.vecgraft-voter.$(NAMESPACE).svc:6379,vecgraft-voter-2.vecgraft-voter.$(NAMESPACE).svc:6379
            # For the subcommands of `kubectl exec`.
            - { name: VECGRAFT_ADDRESS, value: "$(VECGRAFT_ADVERTISE)" }
          ports:
            - { name: resp, containerPort: 6379 }
            - { name: https, containerPort: 8080 }
          resources:
            requests: { cpu: "16", memory: 64Gi }
            limits: { cpu: "16", memory: 64Gi }
          # With TLS the port speaks only HTTPS. The kubelet checks no certificate, and needs no password.
          livenessProbe:
            httpGet: { scheme: HTTPS, path: /health, port: https }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { scheme: HTTPS, path: /ready, port: https }
            timeoutSeconds: 3
            periodSeconds: 1
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: secret, mountPath: /secret, readOnly: true }
            - { name: tls, mountPath: /tls, readOnly: true }
      volumes:
        - { name: secret, secret: { secretName: vecgraft } }
        - { name: tls, secret: { secretName: vecgraft-tls } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 200Gi } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: vecgraft-voter
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: vecgraft, role: voter }
---
# Gives each replica a name that the certificate covers, and at which it relays a sync.
apiVersion: v1
kind: Service
metadata:
  name: vecgraft-replica
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: vecgraft, role: replica }
  ports:
    - { name: resp, port: 6379 }
---
# Searches without a router. A replica is listed only while /ready succeeds.
apiVersion: v1
kind: Service
metadata:
  name: vecgraft-search
spec:
  selector: { app: vecgraft, role: replica }
  ports:
    - { name: resp, port: 6379 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: vecgraft-replica
spec:
  serviceName: vecgraft-replica
  # Replicas that join together relay the snapshot to one another.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: vecgraft, role: replica }
  template:
    metadata:
      labels: { app: vecgraft, role: replica }
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001 }
      terminationGracePeriodSeconds: 40
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: vecgraft, role: replica }
      containers:
        - name: vecgraft
          image: vecgraft:0.5.0
          args: [server]
          envFrom:
            - configMapRef: { name: vecgraft }
          env:
            - name: NAMESPACE
              valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - { name: VECGRAFT_ADVERTISE, value: "$(POD_NAME).vecgraft-replica.$(NAMESPACE).svc:6379" }
            - name: VECGRAFT_REPLICA_OF
              value: vecgraft-voter-0.vecgraft-voter.$(NAMESPACE).svc:6379,vecgraft-voter-1.vecgraft-voter.$(NAMESPACE).svc:6379,vecgraft-voter-2.vecgraft-voter.$(NAMESPACE).svc:6379
          ports:
            - { name: resp, containerPort: 6379 }
            - { name: https, containerPort: 8080 }
          resources:
            requests: { cpu: "8", memory: 64Gi }
            limits: { cpu: "8", memory: 64Gi }
          livenessProbe:
            httpGet: { scheme: HTTPS, path: /health, port: https }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { scheme: HTTPS, path: /ready, port: https }
            timeoutSeconds: 3
            periodSeconds: 1
          lifecycle:
            # Lets the Service drop the pod before SIGTERM closes its connections.
            preStop: { exec: { command: [sleep, "5"] } }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: secret, mountPath: /secret, readOnly: true }
            - { name: tls, mountPath: /tls, readOnly: true }
      volumes:
        - { name: data, emptyDir: {} }
        - { name: secret, secret: { secretName: vecgraft } }
        - { name: tls, secret: { secretName: vecgraft-tls } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: vecgraft-replica
spec:
  maxUnavailable: 25%
  selector:
    matchLabels: { app: vecgraft, role: replica }
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: vecgraft-replica
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: StatefulSet, name: vecgraft-replica }
  minReplicas: 2
  maxReplicas: 32
  metrics:
    # Unlike CPU use, it counts refused searches, and leaves out syncs and applied writes.
    - type: Pods
      pods:
        metric: { name: vecgraft_load }
        target: { type: AverageValue, averageValue: 600m }
  behavior:
    scaleUp:
      policies:
        - { type: Pods, value: 16, periodSeconds: 15 }
    scaleDown:
      stabilizationWindowSeconds: 600
      policies:
        - { type: Percent, value: 25, periodSeconds: 60 }
---
# One address for reads and writes.
apiVersion: v1
kind: Service
metadata:
  name: vecgraft-router
spec:
  selector: { app: vecgraft, role: router }
  ports:
    - { name: resp, port: 6379 }
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: vecgraft-router
spec:
  replicas: 3
  selector:
    matchLabels: { app: vecgraft, role: router }
  template:
    metadata:
      labels: { app: vecgraft, role: router }
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001 }
      terminationGracePeriodSeconds: 40
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: vecgraft, role: router }
      containers:
        - name: vecgraft
          image: vecgraft:0.5.0
          args: [router]
          envFrom:
            - configMapRef: { name: vecgraft }
          env:
            - name: NAMESPACE
              valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
            - name: VECGRAFT_CLUSTER
              value: vecgraft-voter-0.vecgraft-voter.$(NAMESPACE).svc:6379,vecgraft-voter-1.vecgraft-voter.$(NAMESPACE).svc:6379,vecgraft-voter-2.vecgraft-voter.$(NAMESPACE).svc:6379
          ports:
            - { name: resp, containerPort: 6379 }
            - { name: https, containerPort: 8080 }
          resources:
            requests: { cpu: "8", memory: 4Gi }
            limits: { cpu: "8", memory: 4Gi }
          livenessProbe:
            httpGet: { scheme: HTTPS, path: /health, port: https }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { scheme: HTTPS, path: /ready, port: https }
            timeoutSeconds: 3
            periodSeconds: 1
          lifecycle:
            # Lets the Service drop the pod before SIGTERM closes its connections.
            preStop: { exec: { command: [sleep, "5"] } }
          volumeMounts:
            - { name: secret, mountPath: /secret, readOnly: true }
            - { name: tls, mountPath: /tls, readOnly: true }
      volumes:
        - { name: secret, secret: { secretName: vecgraft } }
        - { name: tls, secret: { secretName: vecgraft-tls } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: vecgraft-router
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: vecgraft, role: router }
---
apiVersion: batch/v1
kind: CronJob
metadata:
  name: vecgraft-backup
spec:
  schedule: "0 3 * * *"
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 3
      # `prune` fails while an older backup is damaged. Each retry would add a backup, and displace a night's.
      podFailurePolicy:
        rules:
          - action: FailJob
            onExitCodes: { containerName: prune, operator: NotIn, values: [0] }
      template:
        metadata:
          labels: { app: vecgraft, role: backup }
        spec:
          # OnFailure would repeat only a failed `verify`. A new pod begins with a new backup.
          restartPolicy: Never
          enableServiceLinks: false
          automountServiceAccountToken: false
          securityContext: { runAsNonRoot: true, fsGroup: 10001 }
          # Old backups are deleted only after the new one has been read back.
          initContainers:
            - name: create
              image: vecgraft:0.5.0
              args: [backup, create]
              envFrom:
                - configMapRef: { name: vecgraft }
              env:
                - name: NAMESPACE
                  valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
                - name: VECGRAFT_ADDRESS
                  value: vecgraft-voter-2.vecgraft-voter.$(NAMESPACE).svc:6379,vecgraft-voter-1.vecgraft-voter.$(NAMESPACE).svc:6379,vecgraft-voter-0.vecgraft-voter.$(NAMESPACE).svc:6379
              resources:
                requests: { cpu: "1", memory: 1Gi }
              volumeMounts:
                - { name: secret, mountPath: /secret, readOnly: true }
                - { name: tls, mountPath: /tls, readOnly: true }
            - name: verify
              image: vecgraft:0.5.0
              args: [backup, verify, --delete-damaged]
              envFrom:
                - configMapRef: { name: vecgraft-backup }
              resources:
                requests: { cpu: "1", memory: 1Gi }
              volumeMounts:
                - { name: secret, mountPath: /secret, readOnly: true }
          containers:
            - name: prune
              image: vecgraft:0.5.0
              args: [backup, prune, --keep, "14"]
              envFrom:
                - configMapRef: { name: vecgraft-backup }
              resources:
                requests: { cpu: "1", memory: 1Gi }
              volumeMounts:
                - { name: secret, mountPath: /secret, readOnly: true }
          volumes:
            - { name: secret, secret: { secretName: vecgraft } }
            - { name: tls, secret: { secretName: vecgraft-tls } }
