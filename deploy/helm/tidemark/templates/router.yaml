{{- $router := list . "router" }}
{{- $name := include "tidemark.name" $router }}
# A router keeps its name and its volume, which has its checkpoint and the floor under its versions.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "tidemark.labels" $router | nindent 4 }}
  # No query reaches one that is not ready, so kube-roll may replace several.
  annotations: {tidemark/idle-while-unready: "true"}
spec:
  replicas: {{ include "tidemark.routerReplicas" . }}
  serviceName: {{ $name }}
  podManagementPolicy: Parallel
  # Kubernetes would restart the last one that is ready. See rollout.yaml.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete, whenScaled: Delete}
  selector:
    matchLabels: {{- include "tidemark.labels" $router | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tidemark.labels" $router | nindent 8 }}
      annotations: {{ toJson .Values.router.podAnnotations }}
    spec:
      {{- include "tidemark.pod" $router | nindent 6 }}
      {{- include "tidemark.spread" $router | nindent 6 }}
      # After the drain, the queries under way have 30 s.
      terminationGracePeriodSeconds: {{ add .Values.router.drainSeconds 35 }}
      containers:
        - name: router
          {{- include "tidemark.container" $router | nindent 10 }}
          {{- include "tidemark.probes" $router | nindent 10 }}
          args:
            - router
            - --name=$(POD_NAME)
            - --dir=/data/router
            - --listen=:7500
            - --advertise=$(POD_NAME).{{ include "tidemark.domain" $router }}:7500
            - --drain-delay={{ .Values.router.drainSeconds }}s
            {{- range .Values.router.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            {{- include "tidemark.env" . | nindent 12 }}
            {{- include "tidemark.identity" . | nindent 12 }}
          ports:
            - {name: http, containerPort: 7500}
          volumeMounts:
            - {name: data, mountPath: /data}
            {{- include "tidemark.mounts" . | nindent 12 }}
      volumes: {{- include "tidemark.volumes" . | nindent 8 }}
  {{- include "tidemark.claim" $router | nindent 2 }}
---
# Names each router, so that they can fetch checkpoints from one another.
{{ include "tidemark.podNames" (list . 7500 "router") }}
---
# For clients: the routers that are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "tidemark.name" (list . "query") }}
  labels: {{- include "tidemark.labels" (list . "query") | nindent 4 }}
spec:
  selector: {{- include "tidemark.labels" $router | nindent 4 }}
  ports:
    - {name: http, port: 7500}
---
{{ include "tidemark.budget" $router }}
