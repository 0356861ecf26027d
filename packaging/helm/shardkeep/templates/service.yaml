# The seed for clients. They learn the nodes' own addresses through it, and send data straight there.
apiVersion: v1
kind: Service
metadata:
  {{- include "shardkeep.metadata" . | nindent 2 }}
spec:
  # A pod is not ready while sessions await repair, but it serves, and clients must find it.
  publishNotReadyAddresses: true
  selector:
    {{- include "shardkeep.selector" . | nindent 4 }}
  ports:
    - {name: node, port: {{ .Values.port }}, targetPort: node}
    - {name: http, port: {{ .Values.httpPort }}, targetPort: http}
