{{- if and (ge (int .Values.maintenance) 0) (not .Values.alone) }}
{{- $store := list . "store" }}
{{- $member := printf "%s-%d" (include "tidemark.name" $store) (int .Values.maintenance) }}
# It does nothing by itself. A chart that ran the restore would run it again on a rollback.
apiVersion: v1
kind: Pod
metadata:
  name: {{ $member }}-maintenance
  labels: {{- include "tidemark.labels" (list . "maintenance") | nindent 4 }}
spec:
  {{- include "tidemark.pod" $store | nindent 2 }}
  terminationGracePeriodSeconds: 1
  containers:
    - name: maintenance
      {{- include "tidemark.container" $store | nindent 6 }}
      command: [sleep, infinity]
      env: {{- include "tidemark.env" . | nindent 8 }}
        - {name: TMPDIR, value: /data} # A dry run copies the log there.
      volumeMounts:
        - {name: data, mountPath: /data}
        {{- include "tidemark.mounts" . | nindent 8 }}
  volumes:
    - name: data
      persistentVolumeClaim: {claimName: data-{{ $member }}}
    {{- include "tidemark.volumes" . | nindent 4 }}
{{- end }}
