# Sourced by the scripts in bin/ and .ci/. Finds a JDK 25.

required_java_version=25
conda_jdk_directory=${HOME:-/root}/.jdks/conda-$required_java_version

# Reads the release file, because starting a JVM only to ask for its version costs 40 ms.
is_required_jdk() {
  [[ -x $1/bin/java && -r $1/release ]] &&
    [[ $(<"$1/release") =~ JAVA_VERSION=\"$required_java_version[.\"] ]]
}

# Exports JAVA_HOME, or returns 1.
find_jdk() {
  local candidate path_java
  if is_required_jdk "${JAVA_HOME:-}"; then
    export JAVA_HOME
    return
  fi
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for candidate in "${path_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${CONDA_PREFIX:-}/lib/jvm" "$conda_jdk_directory/lib/jvm" "${HOME:-}"/.jdks/* \
    "${HOME:-}"/.sdkman/candidates/java/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if is_required_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  return 1
}

require_jdk() {
  find_jdk && return
  cat >&2 <<MESSAGE
holdfast: no JDK $required_java_version in JAVA_HOME, on PATH or under /usr/lib/jvm. Install one, for example with
  micromamba create -y -p $conda_jdk_directory -c conda-forge openjdk=$required_java_version
or unpack Temurin $required_java_version from https://adoptium.net and set JAVA_HOME to its directory.
MESSAGE
  exit 1
}
