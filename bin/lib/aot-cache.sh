# Sourced by bin/holdfast. An ahead-of-time cache holds the classes of a training run, already parsed and linked.
# See journal/decisions/launcher-and-local-nodes.md.
#
# A cache fits one JDK build, one set of jars and one garbage collector. The JVM ignores one that does not fit.

# Sets cache_file for the command $1, status, gateway or matcher. Needs $HOLDFAST_CACHE_DIRECTORY.
select_cache_file() {
  [[ $(<"$JAVA_HOME/release") =~ JAVA_(RUNTIME_)?VERSION=\"([^\"]+) ]]
  cache_file=$HOLDFAST_CACHE_DIRECTORY/$1-${BASH_REMATCH[2]}.aot
}

# Trains the cache for the command $1 with a node of the kind $2.
# A failed training leaves an empty file, so that it is not repeated by every command.
create_cache() (
  select_cache_file "$1"
  [[ ! -e $cache_file ]] || exit 0
  training_directory=$(mktemp -d "$HOLDFAST_CACHE_DIRECTORY/training.XXXXXX") || exit 0
  trap 'rm -rf "$training_directory"' EXIT
  HOLDFAST_JAVA_OPTS='' select_jvm_options "$1"
  "$JAVA_HOME/bin/java" "${jvm_options[@]}" "-XX:AOTCacheOutput=$training_directory/cache.aot" \
    io.holdfast.cli.TrainingRun "$training_directory/cluster" "$2" >/dev/null 2>&1 </dev/null || true
  touch "$training_directory/cache.aot"
  chmod a+r "$training_directory/cache.aot"
  mv "$training_directory/cache.aot" "$cache_file"
)

create_missing_caches() {
  mkdir -p "$HOLDFAST_CACHE_DIRECTORY" 2>/dev/null && [[ -w $HOLDFAST_CACHE_DIRECTORY ]] || return 0
  create_cache status gateway &
  create_cache matcher matcher &
  create_cache gateway gateway
  wait
}

# Adds the cache for the command $1 to jvm_options.
add_cache_options() {
  case " ${jvm_options[*]} " in
    *" -XX:+UseSerialGC "*) select_cache_file status ;;
    *) [[ $1 == gateway || $1 == matcher ]] && select_cache_file "$1" || return 0 ;;
  esac
  # The training run has no orders, so its method profiles would mislead the JIT.
  [[ ! -s $cache_file ]] || jvm_options+=("-XX:AOTCache=$cache_file" -XX:+UnlockDiagnosticVMOptions -XX:-AOTReplayTraining)
}
