{{- if .Values.balancer.enabled }}
{{- $balancer := list . "balancer" }}
# It may be killed at any time and may run twice, so it needs no probe and no disruption budget.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ include "tidemark.name" $balancer }}
  labels: {{- include "tidemark.labels" $balancer | nindent 4 }}
spec:
  replicas: 1
  selector:
    matchLabels: {{- include "tidemark.labels" $balancer | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tidemark.labels" $balancer | nindent 8 }}
      annotations: {{ toJson .Values.balancer.podAnnotations }}
    spec:
      {{- include "tidemark.pod" $balancer | nindent 6 }}
      containers:
        - name: balancer
          {{- include "tidemark.container" $balancer | nindent 10 }}
          args:
            - balance
            - --watch
            {{- range .Values.balancer.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env: {{- include "tidemark.env" . | nindent 12 }}
          volumeMounts: {{- include "tidemark.mounts" . | nindent 12 }}
      volumes: {{- include "tidemark.volumes" (dict "Values" .Values "secret" .Values.balancer.tlsSecret) | nindent 8 }}
{{- end }}
