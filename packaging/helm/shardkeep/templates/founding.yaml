apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-id
  namespace: {{ .Release.Namespace | quote }}
  annotations:
    # The nodes' folders and arenas outlive the release, and belong to this id.
    helm.sh/resource-policy: keep
data:
  id: {{ include "shardkeep.clusterId" . | quote }}
{{- /* Only a first install founds. Later, a wrong `etcd` must not become a second cluster. */}}
{{- if and .Release.IsInstall (not (include "shardkeep.keptId" .)) }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-found
  namespace: {{ .Release.Namespace | quote }}
  annotations:
    helm.sh/hook: pre-install
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
    helm.sh/hook-output-log-policy: hook-failed
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      # It reaches etcd as the nodes do.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      enableServiceLinks: false
      {{- with .Values.image.pullSecrets }}
      imagePullSecrets: {{- toYaml . | nindent 8 }}
      {{- end }}
      {{- with .Values.nodeSelector }}
      nodeSelector: {{- toYaml . | nindent 8 }}
      {{- end }}
      {{- with .Values.tolerations }}
      tolerations: {{- toYaml . | nindent 8 }}
      {{- end }}
      securityContext:
        fsGroup: 7700
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: found
          {{- include "shardkeep.image" . | nindent 10 }}
          args:
            - found
            - --timeout=120
            {{- include "shardkeep.clusterArgs" . | nindent 12 }}
            {{- range .Values.extraArgs }}
            {{- if regexMatch "^--(max-k|critical-parity)=" . }}
            - {{ . | quote }}
            {{- end }}
            {{- end }}
          securityContext: {{- include "shardkeep.confined" . | nindent 12 }}
          {{- if .Values.tls.secretName }}
          volumeMounts:
            - {name: tls, mountPath: /tls, readOnly: true}
      volumes: {{- include "shardkeep.tlsVolume" . | nindent 8 }}
          {{- end }}
{{- end }}
