# Sourced by bin/holdfast and bin/package in a checkout. Needs $holdfast_home.
#
# Each state of the sources gets its own copy of the jars, so a later build never changes a jar under a running JVM.

compute_source_checksum() (
  cd "$holdfast_home" || exit
  find pom.xml ./*/pom.xml ./*/src/main -type f -exec cksum {} + | LC_ALL=C sort | cksum | tr ' ' -
)

# Copies the jars of the last Maven build into the directory $1.
copy_built_jars() {
  cp "$holdfast_home"/cli/target/lib/*.jar "$holdfast_home/cli/target/holdfast-cli.jar" "$1"
}

run_build() {
  echo "holdfast: building, which takes about a minute the first time" >&2
  rm -rf "$holdfast_home/cli/target/lib" "$build_directory.partial"
  # Maven does not inherit descriptor 9, so the lock ends with this script.
  (cd "$holdfast_home" && ./mvnw -B -q -Dquick -DskipTests -pl cli -am package) >&2 9>&- </dev/null || {
    echo "holdfast: the build failed" >&2
    return 1
  }
  mkdir -p "$build_directory.partial/lib" &&
    copy_built_jars "$build_directory.partial/lib" &&
    mv "$build_directory.partial" "$build_directory" &&
    find "${build_directory%/*}" -mindepth 1 -maxdepth 1 -type d -mtime +7 -exec rm -rf {} +
}

# Sets build_directory, whose lib/ holds the jars of the current sources.
ensure_build() {
  build_directory=$holdfast_home/target/builds/$(compute_source_checksum)
  [[ -d $build_directory ]] && return
  mkdir -p "${build_directory%/*}"
  (
    if command -v flock >/dev/null; then flock 9; fi
    [[ -d $build_directory ]] || run_build
  ) 9>"${build_directory%/*}/build.lock" || exit 1
}
