# UNTESTED: these manifests have never been applied to a Kubernetes cluster.
#
# Three voters, routers, and read replicas that scale with their CPU use. They need the image of the
# Dockerfile, and a Secret `vecgraft` with the key `password`. Once the three voters run:
#
#   kubectl exec vecgraft-voter-0 -- vecgraft init --address 127.0.0.1:6379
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
---
apiVersion: v1
kind: Service
metadata:
  name: vecgraft-voter
spec:
  clusterIP: None
  # Voters must find one another before any of them is ready.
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
  selector:
    matchLabels: { app: vecgraft, role: voter }
  template:
    metadata:
      labels: { app: vecgraft, role: voter }
    spec:
      # A Service named vecgraft would otherwise define VECGRAFT_PORT.
      enableServiceLinks: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001 }
      terminationGracePeriodSeconds: 40
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: vecgraft, role: voter }
      containers:
        - name: vecgraft
          image: vecgraft:0.4.0
          envFrom:
            - configMapRef: { name: vecgraft }
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - { name: VECGRAFT_ADVERTISE, value: "$(POD_NAME).vecgraft-voter:6379" }
            - name: VECGRAFT_VOTERS
              value: vecgraft-voter-0.vecgraft-voter:6379,vecgraft-voter-1.vecgraft-voter:6379,vecgraft-voter-2.vecgraft-voter:6379
            - { name: VECGRAFT_PASSWORD_FILE, value: /secret/password }
          resources:
            requests: { cpu: "16", memory: 64Gi }
            limits: { cpu: "16", memory: 64Gi }
          livenessProbe:
            httpGet: { path: /health, port: 8080 }
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /ready, port: 8080 }
            periodSeconds: 2
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: secret, mountPath: /secret, readOnly: true }
      volumes:
        - { name: secret, secret: { secretName: vecgraft } }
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
# Searches go here. A replica is listed only while /ready succeeds.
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
kind: Deployment
metadata:
  name: vecgraft-replica
spec:
  selector:
    matchLabels: { app: vecgraft, role: replica }
  template:
    metadata:
      labels: { app: vecgraft, role: replica }
    spec:
      enableServiceLinks: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001 }
      terminationGracePeriodSeconds: 40
      containers:
        - name: vecgraft
          image: vecgraft:0.4.0
          envFrom:
            - configMapRef: { name: vecgraft }
          env:
            # Without VECGRAFT_ADVERTISE, a replica announces the pod's IP address.
            - name: VECGRAFT_REPLICA_OF
              value: vecgraft-voter-0.vecgraft-voter:6379,vecgraft-voter-1.vecgraft-voter:6379,vecgraft-voter-2.vecgraft-voter:6379
            - { name: VECGRAFT_PASSWORD_FILE, value: /secret/password }
          resources:
            requests: { cpu: "8", memory: 64Gi }
            limits: { cpu: "8", memory: 64Gi }
          livenessProbe:
            httpGet: { path: /health, port: 8080 }
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /ready, port: 8080 }
            periodSeconds: 1
          lifecycle:
            # Lets the Service drop the pod before SIGTERM closes its connections.
            preStop: { exec: { command: [sleep, "5"] } }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: secret, mountPath: /secret, readOnly: true }
      volumes:
        - { name: data, emptyDir: {} }
        - { name: secret, secret: { secretName: vecgraft } }
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: vecgraft-replica
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: Deployment, name: vecgraft-replica }
  minReplicas: 2
  maxReplicas: 32
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: { type: Utilization, averageUtilization: 60 }
  behavior:
    # Replicas that join together relay the snapshot to one another.
    scaleUp:
      policies:
        - { type: Pods, value: 8, periodSeconds: 60 }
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
  replicas: 2
  selector:
    matchLabels: { app: vecgraft, role: router }
  template:
    metadata:
      labels: { app: vecgraft, role: router }
    spec:
      enableServiceLinks: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001 }
      containers:
        - name: vecgraft
          image: vecgraft:0.4.0
          args: [router]
          envFrom:
            - configMapRef: { name: vecgraft }
          env:
            - name: VECGRAFT_CLUSTER
              value: vecgraft-voter-0.vecgraft-voter:6379,vecgraft-voter-1.vecgraft-voter:6379,vecgraft-voter-2.vecgraft-voter:6379
            - { name: VECGRAFT_PASSWORD_FILE, value: /secret/password }
          resources:
            requests: { cpu: "8", memory: 4Gi }
            limits: { cpu: "8", memory: 4Gi }
          readinessProbe:
            httpGet: { path: /ready, port: 8080 }
            periodSeconds: 1
          lifecycle:
            preStop: { exec: { command: [sleep, "5"] } }
          volumeMounts:
            - { name: secret, mountPath: /secret, readOnly: true }
      volumes:
        - { name: secret, secret: { secretName: vecgraft } }
