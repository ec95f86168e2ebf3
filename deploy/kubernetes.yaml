# Three controllers, and three pods of two nodes each. See "Containers" in docs/deployment.md.
apiVersion: v1
kind: Service
metadata:
  name: weft-controller
spec:
  clusterIP: None
  # A pod gets ready only once the others have reached it.
  publishNotReadyAddresses: true
  selector: {app: weft, role: controller}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: weft-controller
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: weft, role: controller}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: weft-controller
spec:
  serviceName: weft-controller
  replicas: 3
  # None is ready until all have started.
  podManagementPolicy: Parallel
  # With Parallel, a rolling update may delete one pod while another is down. So kubernetes-roll makes the updates.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: weft, role: controller}
  template:
    metadata:
      labels: {app: weft, role: controller}
    spec:
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: weft, role: controller}
      topologySpreadConstraints:
        # Remove this where the hosts have no zones.
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: weft, role: controller}
      containers:
        - name: weft
          image: weft-app
          command:
            - bash
            - -c
            - >-
              exec weft machine --dir /etc/weft --data /var/lib/weft --app /opt/app
              --name "$POD" --host "$POD_IP" --machine "$HOST" ${ZONE:+--zone "$ZONE"}
              --monitor-port 7398 --nodes 0 --log-port 7399
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          ports:
            - {name: monitor, containerPort: 7398}
          resources:
            requests: {cpu: 500m, memory: 1Gi}
            limits: {memory: 1Gi}
          startupProbe:
            httpGet: {path: /healthz, port: monitor, scheme: HTTPS}
            failureThreshold: 30
          livenessProbe:
            httpGet: {path: /healthz, port: monitor, scheme: HTTPS}
            timeoutSeconds: 10
          readinessProbe:
            httpGet: {path: /readyz, port: monitor, scheme: HTTPS}
            timeoutSeconds: 10
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: cluster, mountPath: /etc/weft, readOnly: true}
            - {name: data, mountPath: /var/lib/weft}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: cluster
          secret: {secretName: weft-cluster, defaultMode: 288} # 0440
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: weft-node
spec:
  clusterIP: None
  # A pod gets ready only once the others have reached it.
  publishNotReadyAddresses: true
  selector: {app: weft, role: node}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: weft-node
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: weft, role: node}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: weft-node
spec:
  serviceName: weft-node
  replicas: 3
  # None is ready until all have started.
  podManagementPolicy: Parallel
  # With Parallel, a rolling update may delete one pod while another is down. So kubernetes-roll makes the updates.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: weft, role: node}
  template:
    metadata:
      labels: {app: weft, role: node}
    spec:
      terminationGracePeriodSeconds: 150
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: weft, role: node}
      topologySpreadConstraints:
        # Remove this where the hosts have no zones.
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: weft, role: node}
      containers:
        - name: weft
          image: weft-app
          command:
            - bash
            - -c
            - >-
              exec weft machine --dir /etc/weft --data /var/lib/weft --app /opt/app
              --name "$POD" --host "$POD_IP" --machine "$HOST" ${ZONE:+--zone "$ZONE"}
              --monitor-port 7398 --nodes 2 --drain-on-stop 120
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          ports:
            - {name: monitor, containerPort: 7398}
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          startupProbe:
            httpGet: {path: /healthz, port: monitor, scheme: HTTPS}
            failureThreshold: 30
          livenessProbe:
            httpGet: {path: /healthz, port: monitor, scheme: HTTPS}
            timeoutSeconds: 10
          readinessProbe:
            httpGet: {path: /readyz, port: monitor, scheme: HTTPS}
            timeoutSeconds: 10
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: cluster, mountPath: /etc/weft, readOnly: true}
            - {name: data, mountPath: /var/lib/weft}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: cluster
          secret: {secretName: weft-cluster, defaultMode: 288} # 0440
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
