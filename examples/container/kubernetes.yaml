# Three coordinators, one site, and a shipper on every node. No Kubernetes cluster has run this file; a test checks only
# that edgetopk accepts its arguments. A real deployment has the site and its shippers in each edge cluster, and gives
# them the coordinators' external addresses, for TCP and UDP.
#
# Build the image with the Dockerfile beside this file. Load it on every node, or push it and put your registry before each image.
#
#   edgetopk certs --dir pki --coordinator c-0=c-0.coordinator,c-1=c-1.coordinator,c-2=c-2.coordinator --site s1=site
#   for id in c-0 c-1 c-2 s1; do kubectl create secret generic tls-$id --from-file=pki/$id; done
#   kubectl create secret generic edgetopk-ca --from-file=pki/ca.crt
#   for scope in read admin ingest site-admin ship-metrics; do openssl rand -hex 32 > $scope.token; done
#   kubectl create secret generic edgetopk-tokens --from-file=read.token --from-file=admin.token --from-file=ingest.token --from-file=site-admin.token --from-file=ship-metrics.token
#   kubectl apply -f kubernetes.yaml
#   kubectl exec c-0 -- edgetopk init --url https://c-0.coordinator:7000 --ca-file /tls/c-0/ca.crt --token-file /tokens/admin.token
#
# Heaps and the site's --memory-limit follow each container's memory limit.
apiVersion: v1
kind: Service
metadata: {name: coordinator}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # The replicas must find each other before any is ready.
  selector: {app: edgetopk-coordinator}
  ports:
    - {name: https, port: 7000}
    - {name: sites, port: 7010}
    - {name: sites-udp, port: 7010, protocol: UDP}
    - {name: raft, port: 7020}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: c}
spec:
  serviceName: coordinator
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: edgetopk-coordinator}
  template:
    metadata:
      labels: {app: edgetopk-coordinator}
    spec:
      enableServiceLinks: false # Variables that start with EDGETOPK_ are options.
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: edgetopk-coordinator}
      containers:
        - name: coordinator
          image: edgetopk:0.5.0
          imagePullPolicy: IfNotPresent
          args:
            - coordinator
            - --id=$(POD_NAME)
            - --peers=c-0=c-0.coordinator:7020,c-1=c-1.coordinator:7020,c-2=c-2.coordinator:7020
            - --data-dir=/data/coordinator
            - --tls-dir=/tls/$(POD_NAME)
            - --raft-listen=0.0.0.0:7020
            - --site-listen=0.0.0.0:7010
            - --listen=0.0.0.0:7000
            - --https
            - --read-token-file=/tokens/read.token
            - --admin-token-file=/tokens/admin.token
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          resources: # No CPU limit: throttling would cause elections.
            requests: {cpu: "1", memory: 4Gi}
            limits: {memory: 4Gi}
          readinessProbe:
            httpGet: {path: /readyz, port: 7000, scheme: HTTPS}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: shm, mountPath: /dev/shm}
            - {name: tls, mountPath: /tls, readOnly: true} # A subPath would never show a renewed secret.
            - {name: tokens, mountPath: /tokens, readOnly: true}
      volumes:
        # Lets a new pod on the same node rejoin while another replica is down. Without it, only a restarted container can.
        - name: shm
          hostPath: {path: /dev/shm, type: Directory}
        - name: tokens
          secret: {secretName: edgetopk-tokens, defaultMode: 0440}
        - name: tls
          projected:
            defaultMode: 0440
            sources:
              - secret:
                  name: tls-c-0
                  items: [{key: ca.crt, path: c-0/ca.crt}, {key: node.crt, path: c-0/node.crt}, {key: node.key, path: c-0/node.key}]
              - secret:
                  name: tls-c-1
                  items: [{key: ca.crt, path: c-1/ca.crt}, {key: node.crt, path: c-1/node.crt}, {key: node.key, path: c-1/node.key}]
              - secret:
                  name: tls-c-2
                  items: [{key: ca.crt, path: c-2/ca.crt}, {key: node.crt, path: c-2/node.crt}, {key: node.key, path: c-2/node.key}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: coordinator}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: edgetopk-coordinator}
---
apiVersion: v1
kind: Service
metadata: {name: site}
spec:
  clusterIP: None
  selector: {app: edgetopk-site}
  ports:
    - {name: https, port: 7100}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: site}
spec:
  serviceName: site
  replicas: 1 # A site is one process. For a second copy of its data, run a mirror.
  selector:
    matchLabels: {app: edgetopk-site}
  template:
    metadata:
      labels: {app: edgetopk-site}
    spec:
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      containers:
        - name: site
          image: edgetopk:0.5.0
          imagePullPolicy: IfNotPresent
          args:
            - site
            - --id=s1
            - --coordinators=c-0.coordinator:7010,c-1.coordinator:7010,c-2.coordinator:7010
            - --data-dir=/data/site
            - --tls-dir=/tls
            - --listen=0.0.0.0:7100
            - --https
            - --ingest-token-file=/tokens/ingest.token
            - --read-token-file=/tokens/read.token
            - --admin-token-file=/tokens/site-admin.token
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          readinessProbe:
            httpGet: {path: /readyz, port: 7100, scheme: HTTPS}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tls, mountPath: /tls, readOnly: true}
            - {name: tokens, mountPath: /tokens, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: tls-s1, defaultMode: 0440}
        - name: tokens
          secret:
            secretName: edgetopk-tokens
            defaultMode: 0440
            items:
              - {key: ingest.token, path: ingest.token}
              - {key: read.token, path: read.token}
              - {key: site-admin.token, path: site-admin.token}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
# Follows a log that nginx writes to the node. The state is on the node too, so it outlives the pod.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: ship}
spec:
  selector:
    matchLabels: {app: edgetopk-ship}
  template:
    metadata:
      labels: {app: edgetopk-ship}
    spec:
      enableServiceLinks: false
      containers:
        - name: ship
          image: edgetopk:0.5.0
          imagePullPolicy: IfNotPresent
          args:
            - ship
            - --url=https://site:7100
            - --ca-file=/ca/ca.crt
            - --token-file=/tokens/ingest.token
            - --format=combined
            - --key=host-path
            - --follow
            - --state-dir=/state
            - --metrics-listen=0.0.0.0:7300
            - --read-token-file=/tokens/ship-metrics.token
            - --allow-insecure-http # A shipper has no certificate. Its token is valid only for the shippers' metrics.
            - /var/log/nginx/access.log
          securityContext: # The kubelet creates the state directory for root. Group 4 (adm) may read Debian's logs.
            runAsUser: 0
            runAsGroup: 4
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          resources:
            requests: {cpu: 100m, memory: 256Mi}
            limits: {memory: 256Mi}
          volumeMounts:
            - {name: logs, mountPath: /var/log/nginx, readOnly: true}
            - {name: state, mountPath: /state}
            - {name: ca, mountPath: /ca, readOnly: true}
            - {name: tokens, mountPath: /tokens, readOnly: true}
      volumes:
        - name: logs
          hostPath: {path: /var/log/nginx, type: Directory}
        - name: state
          hostPath: {path: /var/lib/edgetopk-ship, type: DirectoryOrCreate}
        - name: ca
          secret: {secretName: edgetopk-ca}
        - name: tokens
          secret:
            secretName: edgetopk-tokens
            defaultMode: 0400
            items:
              - {key: ingest.token, path: ingest.token}
              - {key: ship-metrics.token, path: ship-metrics.token}
