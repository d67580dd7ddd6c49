{{- if (.Values.sql).data }}
{{- $gateway := list . "gateway" }}
{{- $name := include "tidemark.name" $gateway }}
{{- $keys := .Values.gateway.tokenKeysSecret }}
{{- if not (or $keys .Values.insecure) }}
{{- fail "set gateway.tokenKeysSecret, since SQL clients need tokens" }}
{{- end }}
# A gateway has a router in it, and so keeps its name and its volume.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "tidemark.labels" $gateway | nindent 4 }}
  # No query reaches one that is not ready, so kube-roll may replace several.
  annotations: {tidemark/idle-while-unready: "true"}
spec:
  replicas: {{ .Values.gateway.replicas }}
  serviceName: {{ $name }}
  podManagementPolicy: Parallel
  # Kubernetes would restart the last one that is ready. See rollout.yaml.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete, whenScaled: Delete}
  selector:
    matchLabels: {{- include "tidemark.labels" $gateway | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tidemark.labels" $gateway | nindent 8 }}
      annotations: {{ toJson .Values.gateway.podAnnotations }}
    spec:
      {{- include "tidemark.pod" $gateway | nindent 6 }}
      {{- include "tidemark.spread" $gateway | nindent 6 }}
      # After the drain, the statements under way have a minute.
      terminationGracePeriodSeconds: {{ add .Values.gateway.drainSeconds 65 }}
      containers:
        - name: gateway
          {{- include "tidemark.container" $gateway | nindent 10 }}
          {{- include "tidemark.probes" $gateway | nindent 10 }}
          lifecycle:
            preStop: {exec: {command: [sleep, {{ quote .Values.gateway.drainSeconds }}]}}
          command:
            - tidemark-sql
            - gateway
            - --name=$(POD_NAME)
            - --dir=/data/gateway
            - --listen=:7430
            - --postgres-listen=:7432
            - --router-listen=:7500
            - --advertise=$(POD_NAME).{{ include "tidemark.domain" $gateway }}:7500
            {{- if $keys }}
            - --token-keys=/tokens/keys.pem
            {{- end }}
            {{- range .Values.gateway.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            {{- include "tidemark.env" . | nindent 12 }}
            {{- include "tidemark.identity" . | nindent 12 }}
          ports:
            - {name: http, containerPort: 7430}
            - {name: postgres, containerPort: 7432}
            - {name: router, containerPort: 7500}
          volumeMounts:
            - {name: data, mountPath: /data}
            {{- include "tidemark.mounts" . | nindent 12 }}
            {{- if $keys }}
            - {name: tokens, mountPath: /tokens, readOnly: true}
            {{- end }}
      volumes: {{- include "tidemark.volumes" . | nindent 8 }}
        {{- if $keys }}
        - {name: tokens, secret: {secretName: {{ quote $keys }}, items: [{key: keys.pem, path: keys.pem}]}}
        {{- end }}
  {{- include "tidemark.claim" $gateway | nindent 2 }}
---
{{ include "tidemark.podNames" (list . 7500 "gateway") }}
---
# For clients: the gateways that are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "tidemark.name" (list . "sql") }}
  labels: {{- include "tidemark.labels" (list . "sql") | nindent 4 }}
spec:
  selector: {{- include "tidemark.labels" $gateway | nindent 4 }}
  ports:
    - {name: http, port: 7430}
    - {name: postgres, port: 7432}
---
{{ include "tidemark.budget" $gateway }}
{{- end }}
