# Shared by the scripts beside it, which set $root first.

die() {
  echo "weft: $*" >&2
  exit 1
}

# JDKs before 25.0.3 can leave a virtual thread parked for ever (JDK-8369227). Weft relies on internals of JDK 25,
# which a later feature release may change.
is_suitable_jdk() {
  local line feature interim update
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  while read -r line || [[ -n $line ]]; do
    [[ $line == JAVA_VERSION=* ]] || continue
    IFS=. read -r feature interim update _ <<<"${line//[^0-9.]/}"
    ((feature == 25 && (interim > 0 || update >= 3)))
    return
  done <"$1/release"
  return 1
}

find_jdk() {
  local on_path candidate
  on_path=$(command -v java) && on_path=$(readlink -f "$on_path")
  for candidate in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    ~/.sdkman/candidates/java/* ~/.jdks/*; do
    if is_suitable_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  die "found no JDK 25 (25.0.3 or a later update) in JAVA_HOME, on the PATH or under /usr/lib/jvm; install one and set JAVA_HOME to it"
}

require_maven() {
  # Maven 3.8 would warn of its own use of Unsafe.
  export MAVEN_OPTS="--sun-misc-unsafe-memory-access=allow ${MAVEN_OPTS:-}"
  command -v mvn >/dev/null || die "Maven is needed to build from source; install it (3.8 or later) and put mvn on the PATH"
}

# Whether anything under the given paths, but for tests and build output, is newer than the stamp file.
# A folder's time shows a deleted source; a module's own folder changes with every build, so only those in src count.
is_stale() {
  local stamp=$1
  shift
  [[ ! -e $stamp || -n $(find "$@" \( -name target -o -name .git -o -path '*/src/test' \) -prune -o \
    \( -name pom.xml -o -path '*/src/main/*' -o -name '*.options' -o -name launch \) -newer "$stamp" -print -quit) ]]
}

# Runs Maven with its output in a log, and shows each module as it starts.
maven_with_progress() {
  local log=$1
  shift
  require_maven
  if ! mvn -B "$@" </dev/null 2>&1 | tee "$log" | sed -nu 's/^\[INFO\] Building \([^ :]*\) .*/weft:   \1/p' >&2; then
    grep -F '[ERROR]' "$log" | head -n 20 >&2
    die "the build failed; its log is $log"
  fi
}
