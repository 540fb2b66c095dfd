# Sourced by the other scripts. Defines find_jdk, which exports JAVA_HOME.

minimum_jdk_version=25

# The JVM takes the encoding of paths and output, and the form of numbers, from the locale. A replica
# also recognizes a full disk by the untranslated text of the error.
export LC_ALL=C.UTF-8 LANGUAGE=C

# Succeeds if the directory $1 holds a Java installation of at least minimum_jdk_version, with the
# executable $2.
is_supported_jdk() {
  local version
  [[ -x $1/bin/$2 && -r $1/release ]] || return 1
  version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  ((${version:-0} >= minimum_jdk_version))
}

# Searches JAVA_HOME, PATH and the usual install directories, in that order. $1 is the executable
# that the caller needs: javac to build, java to run.
find_jdk() {
  local candidates=("${JAVA_HOME:-}") candidate executable
  while read -r executable; do
    executable=$(readlink -f "$executable")
    candidates+=("${executable%/bin/java}")
  done < <(type -aP java)
  candidates+=(/usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* "${HOME:-}"/.sdkman/candidates/java/*
    "${HOME:-}"/.jdks/* "${HOME:-}"/.jdks/*/lib/jvm)
  for candidate in "${candidates[@]}"; do
    if is_supported_jdk "$candidate" "$1"; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  echo "novara: no JDK $minimum_jdk_version in JAVA_HOME, PATH or /usr/lib/jvm: install" \
    "openjdk-$minimum_jdk_version-jdk, or unpack Temurin $minimum_jdk_version from" \
    "https://adoptium.net and set JAVA_HOME" >&2
  return 1
}

find_maven() {
  command -v mvn >/dev/null && return 0
  echo "novara: the build needs Maven 3.8 or later, but mvn is not on PATH: install the maven package" >&2
  return 1
}
