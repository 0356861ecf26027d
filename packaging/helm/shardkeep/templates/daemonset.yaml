{{- if not .Values.etcd }}
{{- fail "Set etcd to the addresses of etcd's members." }}
{{- end }}
{{- if not (or .Values.tls.secretName .Values.allowInsecure) }}
{{- fail "Set tls.secretName, or allowInsecure if whoever reaches a node may do anything." }}
{{- end }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  {{- include "shardkeep.metadata" . | nindent 2 }}
  annotations:
    shardkeep/rack-label: {{ .Values.rackLabel | quote }}
spec:
  selector:
    matchLabels:
      {{- include "shardkeep.selector" . | nindent 6 }}
  # A rolling update knows nothing of racks, so update-racks replaces the pods.
  updateStrategy:
    type: OnDelete
  template:
    metadata:
      labels:
        {{- include "shardkeep.selector" . | nindent 8 }}
      {{- with .Values.podAnnotations }}
      annotations: {{- toYaml . | nindent 8 }}
      {{- end }}
    spec:
      # The arena's witness is in System V shared memory. In the pod's own IPC namespace it would go
      # with the pod, and the node would lose its votes at every update.
      hostIPC: true
      # The node keeps its address over an update, and its packets keep their DSCP marks.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      serviceAccountName: {{ .Release.Name | quote }}
      # Only the first container gets a token.
      automountServiceAccountToken: false
      enableServiceLinks: false
      priorityClassName: {{ include "shardkeep.priorityClass" . }}
      {{- with .Values.image.pullSecrets }}
      imagePullSecrets: {{- toYaml . | nindent 8 }}
      {{- end }}
      {{- with .Values.nodeSelector }}
      nodeSelector: {{- toYaml . | nindent 8 }}
      {{- end }}
      {{- with .Values.tolerations }}
      tolerations: {{- toYaml . | nindent 8 }}
      {{- end }}
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions:
                  - {key: {{ .Values.rackLabel | quote }}, operator: Exists}
      securityContext:
        fsGroup: 7700
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: prepare
          {{- include "shardkeep.image" . | nindent 10 }}
          command:
            - bash
            - -c
            {{- /* Kubernetes would expand $(NAME), and reduces $$ to $. */}}
            - {{ .Files.Get "files/prepare.sh" | replace "$" "$$" | toYaml | indent 12 | trim }}
          env:
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: RACK_LABEL, value: {{ .Values.rackLabel | quote }}}
            - {name: ZONE_LABEL, value: {{ .Values.zoneLabel | quote }}}
            - {name: PORT, value: {{ .Values.port | quote }}}
            - {name: HTTP_PORT, value: {{ .Values.httpPort | quote }}}
          securityContext:
            runAsUser: 0
            runAsGroup: 7700
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [CHOWN]}
          volumeMounts:
            - {name: api, mountPath: /api, readOnly: true}
            - {name: config, mountPath: /config}
            - {name: identity, mountPath: /var/lib/shardkeep}
            # bash keeps a long here-string in a file.
            - {name: scratch, mountPath: /tmp}
      containers:
        - name: node
          {{- include "shardkeep.image" . | nindent 10 }}
          args:
            - node
            - --config=/config/node.toml
            - --dir=/var/lib/shardkeep
            - --memory={{ int64 .Values.memoryMiB }}MiB
            {{- if .Values.diskGiB }}
            - --disk={{ int64 .Values.diskGiB }}GiB
            {{- end }}
            {{- include "shardkeep.clusterArgs" . | nindent 12 }}
            {{- if .Values.allowInsecure }}
            - --allow-insecure
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ . | quote }}
            {{- end }}
          ports:
            - {name: node, containerPort: {{ .Values.port }}}
            - {name: http, containerPort: {{ .Values.httpPort }}}
          # The port opens once the arena is allocated, which takes minutes for a large one.
          startupProbe:
            httpGet: {path: /healthz, port: http}
            periodSeconds: 2
            failureThreshold: 450
          # A restart cures only a hang, so a node that is merely busy gets a minute.
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests:
              cpu: {{ .Values.cpu | quote }}
              memory: {{ add .Values.memoryMiB .Values.overheadMiB }}Mi
          securityContext: {{- include "shardkeep.confined" . | nindent 12 }}
          volumeMounts:
            - {name: config, mountPath: /config, readOnly: true}
            - {name: identity, mountPath: /var/lib/shardkeep}
            - {name: arena, mountPath: /dev/shm}
            {{- if .Values.tls.secretName }}
            - {name: tls, mountPath: /tls, readOnly: true}
            {{- end }}
      volumes:
        - name: arena
          hostPath: {path: /dev/shm, type: Directory}
        - name: identity
          hostPath:
            path: "{{ .Values.hostDir }}/{{ .Release.Namespace }}/{{ .Release.Name }}"
            type: DirectoryOrCreate
        - {name: config, emptyDir: {}}
        - {name: scratch, emptyDir: {}}
        - name: api
          projected:
            sources:
              - serviceAccountToken: {path: token}
              - configMap: {name: kube-root-ca.crt}
        {{- if .Values.tls.secretName }}
        {{- include "shardkeep.tlsVolume" . | nindent 8 }}
        {{- end }}
