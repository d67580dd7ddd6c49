{{- $store := list . "store" }}
{{- $name := include "tidemark.name" $store }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "tidemark.labels" $store | nindent 4 }}
  # A member that is not ready may need the update to get a quorum, so kube-roll may replace several.
  annotations: {tidemark/idle-while-unready: "true"}
spec:
  # Five is not a value, since only `tidemark member` can change the members safely.
  {{- if lt (int .Values.maintenance) 0 }}
  replicas: 5
  {{- else if .Values.alone }}
  replicas: 1
  ordinals: {start: {{ .Values.maintenance }}}
  {{- else }}
  replicas: 0
  {{- end }}
  serviceName: {{ $name }}
  # No member is ready until four run, so they cannot start in turn.
  podManagementPolicy: Parallel
  # Kubernetes would restart a member while two others are down. See rollout.yaml.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  selector:
    matchLabels: {{- include "tidemark.labels" $store | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tidemark.labels" $store | nindent 8 }}
      annotations: {{ toJson .Values.store.podAnnotations }}
    spec:
      {{- include "tidemark.pod" $store | nindent 6 }}
      {{- include "tidemark.spread" $store | nindent 6 }}
      serviceAccountName: {{ $name }}
      {{- if .Values.store.onePerMachine }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "tidemark.labels" $store | nindent 18 }}
      {{- end }}
      initContainers:
        - name: first-start
          {{- include "tidemark.container" $store | nindent 10 }}
          args:
            - kube-init
            - --name=$(POD_NAME)
            - --dir=/data/store
            - {{ printf "--identity=%s" .Values.identity | quote }}
            - --api=https://kubernetes.default.svc
            - --account-dir=/account
            - --record={{ include "tidemark.name" (list . "identity") }}
          env: {{- include "tidemark.env" . | nindent 12 }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: account, mountPath: /account, readOnly: true}
      containers:
        - name: store
          {{- include "tidemark.container" $store | nindent 10 }}
          {{- include "tidemark.probes" $store | nindent 10 }}
          args:
            - store
            - --name=$(POD_NAME)
            - --dir=/data/store
            - --listen=:7400
            - --peer-listen=:7401
            - --members={{ include "tidemark.members" (dict "root" . "port" 7400 "named" true) }}
            - --peers={{ include "tidemark.members" (dict "root" . "port" 7401 "named" true) }}
            {{- range .Values.store.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            {{- include "tidemark.env" . | nindent 12 }}
            {{- include "tidemark.identity" . | nindent 12 }}
          ports:
            - {name: http, containerPort: 7400}
            - {name: peer, containerPort: 7401}
          volumeMounts:
            - {name: data, mountPath: /data}
            {{- include "tidemark.mounts" . | nindent 12 }}
      volumes:
        # Only the init container gets the service account.
        {{- include "tidemark.accountVolume" . | nindent 8 }}
        {{- include "tidemark.volumes" . | nindent 8 }}
  {{- include "tidemark.claim" $store | nindent 2 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "tidemark.labels" $store | nindent 4 }}
spec:
  clusterIP: None
  # Members must find each other in order to become ready.
  publishNotReadyAddresses: true
  selector: {{- include "tidemark.labels" $store | nindent 4 }}
  ports:
    - {name: http, port: 7400}
    - {name: peer, port: 7401}
---
{{ include "tidemark.budget" $store }}
