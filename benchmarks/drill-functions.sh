# Shared by the scripts that time an operator's command. They set $directory and $start_ns, and open descriptor 3 to a gateway.

# Takes the last session out of brokers.csv, so that `holdfast load` leaves it to send_message.
reserve_session() {
  IFS=, read -r sender target _ _ host port _ _ username password _ < <(tail -1 "$directory/brokers.csv")
  sed -i '$d' "$directory/brokers.csv"
}

send_message() {
  local body="35=$1|49=$sender|56=$target|34=$2|52=$(date -u +%Y%m%d-%T)|$3|" text checksum
  text="8=FIX.4.4|9=${#body}|$body"
  checksum=$(printf %s "$text" | tr '|' '\001' | od -An -v -tu1 | awk '{for (i = 1; i <= NF; i++) sum += $i} END {print sum % 256}')
  printf '%s10=%03d|' "$text" "$checksum" | tr '|' '\001' >&3
}

send_logon() {
  send_message A 1 "98=0|108=120|141=Y|553=$username|554=$password"
}

print_elapsed_time() {
  echo "$1: $((($(date +%s%N) - start_ns) / 1000000)) ms"
}
