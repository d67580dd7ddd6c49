# For Prometheus. It lists pods by name, not address: the certificate is for those names,
# and a pod that is Pending then counts as down.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "tidemark.name" (list . "scrape") }}
  labels: {{- include "tidemark.labels" (list . "scrape") | nindent 4 }}
data:
  scrape.yml: |
    scrape_configs:
    {{- range list (list "store" 5 7400) (list "router" (int (include "tidemark.routerReplicas" .)) 7500) }}
      {{- $component := list $ (first .) }}
      {{- $port := last . }}
      - job_name: tidemark-{{ first . }}
        scheme: {{ include "tidemark.scheme" $ }}
        {{- if $.Values.tlsSecret }}
        tls_config: {ca_file: reader/ca.pem, cert_file: reader/cert.pem, key_file: reader/key.pem}
        {{- end }}
        static_configs:
          - labels: {namespace: {{ quote $.Release.Namespace }}, cluster: {{ quote $.Release.Name }}}
            targets:
            {{- range until (index . 1) }}
              - {{ include "tidemark.name" $component }}-{{ . }}.{{ include "tidemark.domain" $component }}:{{ $port }}
            {{- end }}
            {{- if and ($.Values.sql).data (eq (first .) "router") }}
            {{- range until (int $.Values.gateway.replicas) }}
              - {{ include "tidemark.name" (list $ "gateway") }}-{{ . }}.{{ include "tidemark.domain" (list $ "gateway") }}:{{ $port }}
            {{- end }}
            {{- end }}
    {{- end }}
