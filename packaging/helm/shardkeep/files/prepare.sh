# Writes the settings that differ from machine to machine. A pod cannot see its machine's labels, so
# this asks the API server for them.
set -euo pipefail

bracketed() { if [[ $1 = *:* ]]; then echo "[$1]"; else echo "$1"; fi; }

server=$(bracketed "$KUBERNETES_SERVICE_HOST"):$KUBERNETES_SERVICE_PORT
# The token goes through a pipe, because the machine's `ps` would show an argument.
machine=$(echo "Authorization: Bearer $(</api/token)" |
  curl --silent --show-error --fail --max-time 20 --retry 5 --cacert /api/ca.crt --header @- \
    "https://$server/api/v1/nodes/$MACHINE")

label() {
  jq --exit-status --arg key "$1" '.metadata.labels[$key]' <<<"$machine" && return
  echo "The machine $MACHINE has no label $1." >&2
  return 1
}
rack=$(label "$RACK_LABEL")
zone='""'
if [ -n "$ZONE_LABEL" ]; then zone=$(label "$ZONE_LABEL"); fi

# A node's name has at most 64 characters, and a machine's up to 253.
name=$MACHINE
if [ ${#name} -gt 64 ]; then name=${name:0:55}-$(sha256sum <<<"$name" | cut -c 1-8); fi

cat >/config/node.toml <<END
name = "$name"
rack = $rack
zone = $zone
listen = "$(bracketed "$HOST_IP"):$PORT"
http = "$(bracketed "$HOST_IP"):$HTTP_PORT"
END
cat /config/node.toml

# The kubelet makes this folder for root.
chown 7700:7700 /var/lib/shardkeep
