# shellcheck shell=bash
# Shared by the scripts beside it: finds the JDK and other programs, and installs those that are missing.

root=$(cd "${BASH_SOURCE[0]%/*}/.." && pwd)
tools=$root/.tools
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)

# Java decodes arguments and file names by the locale. The default one knows only ASCII, and stands in for a locale of
# which any part is not installed. Then `locale` complains.
case $(locale charmap 2>&1) in ANSI_X3.4-1968 | US-ASCII | ASCII | *:*) export LC_ALL=C.UTF-8 ;; esac

fail() {
  echo "$*" >&2
  exit 1
}

# locked NAME COMMAND...: runs the command while no other process holds NAME. macOS has perl but no flock.
locked() {
  mkdir -p "$tools"
  (
    if command -v flock >/dev/null; then flock 9; else perl -e 'flock(STDOUT, 2) or die $!' >&9; fi
    "${@:2}" 9>&-
  ) 9>"$tools/$1.lock"
}

# install_package NAME PACKAGES: the marker tells a finished install from an interrupted one.
install_package() {
  [[ -e $tools/$1/.installed ]] && return
  echo "Installing $2 from conda-forge into $tools/$1" >&2
  rm -rf "${tools:?}/$1"
  local packages
  read -ra packages <<<"$2"
  micromamba create --yes --quiet --prefix "$tools/$1" --override-channels --channel conda-forge "${packages[@]}" </dev/null >&2 ||
    fail "Cannot install $2 from conda-forge."
  touch "$tools/$1/.installed"
}

# provide NAME PACKAGE ADVICE
provide() {
  [[ -e $tools/$1/.installed ]] && return
  command -v micromamba >/dev/null ||
    fail "Cannot find $1. $3, or install micromamba and run this again to get conda-forge's $2."
  # Two runs of micromamba can spoil each other's reads of the cache that they share.
  locked packages install_package "$1" "$2"
}

# use_java PROGRAM: sets JAVA_HOME to a Java 25 that has the program, java or javac.
use_java() {
  local home
  for home in "${JAVA_HOME:-}" /usr/lib/jvm/* /Library/Java/JavaVirtualMachines/*/Contents/Home \
    "${HOME:-}"/.sdkman/candidates/java/* /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    use_java_at "$home" "$1" && return
  done
  home=$(readlink -f "$(command -v "$1")" 2>/dev/null) && use_java_at "${home%/bin/*}" "$1" && return
  provide jdk openjdk=25 "Install a JDK 25 and set JAVA_HOME to it"
  use_java_at "$tools/jdk/lib/jvm" "$1" || fail "Cannot use the JDK in $tools/jdk. Delete it and run this again."
}

use_java_at() {
  [[ -x $1/bin/$2 && -r $1/release && $(<"$1/release") == *'JAVA_VERSION="25'[.\"]* ]] && export JAVA_HOME=$1
}

# Sets PYICEBERG_PYTHON to a Python that has the stock readers and writers that the tests use.
use_python() {
  [[ ${PYICEBERG_PYTHON:-} ]] && return
  provide pyiceberg "python=3.13 pyiceberg=0.11.1 pyarrow polars fastparquet python-duckdb sqlalchemy boto3 s3fs zstandard" \
    "Set PYICEBERG_PYTHON to a Python that has these packages"
  export PYICEBERG_PYTHON=$tools/pyiceberg/bin/python
}

listed_programs() {
  awk '/^[^#]/ { print $1 }' "$root/bin/tools.txt"
}

# use_program PROGRAM: puts a program of tools.txt on the PATH.
use_program() {
  command -v "$1" >/dev/null && return
  local package
  package=$(awk -v program="$1" '$1 == program { print $2 }' "$root/bin/tools.txt")
  [[ $package ]] || fail "Cannot install $1: it is not in bin/tools.txt."
  provide "$1" "$package" "Put $1 on the PATH"
  export PATH=$PATH:$tools/$1/bin
}

# Builds modules side by side, with four cores for each.
maven() {
  use_program mvn
  (cd "$root" && mvn --batch-mode --no-transfer-progress --threads $(((cores + 3) / 4)) "$@")
}

# Whether the build in $target is newer than every source.
is_built() {
  [[ -e ${target:?}/built && -z $(find "$root"/pom.xml "$root"/*/pom.xml "$root"/*/src/main -newer "$target/built" -print -quit) ]]
}

# side_by_side AT_ONCE NAME COMMAND [NAME COMMAND]...: runs them all, each with its output in target/logs/NAME.log.
# It prints a line as each one ends, then the errors of those that failed, and fails if any did.
side_by_side() {
  local at_once=$1 logs=$root/target/logs names=() name failed=0
  shift
  mkdir -p "$logs"
  while (($# > 0)); do
    while (($(jobs -pr | wc -l) >= at_once)); do sleep 0.2; done
    rm -f "$logs/$1.passed"
    run_stage "$logs/$1" "$2" &
    names+=("$1")
    shift 2
  done
  wait
  for name in "${names[@]}"; do
    [[ ! -e $logs/$name.passed ]] || continue
    failed=1
    echo "==== $name failed. All of its output is in $logs/$name.log"
    grep -m 60 '^\[ERROR\]' "$logs/$name.log" || true
    tail -n 60 "$logs/$name.log"
  done
  return $failed
}

# The mark is written only on success, so a stage that is killed counts as failed.
run_stage() {
  local start=$SECONDS outcome=FAILED
  set +e
  (
    set -e
    eval "$2"
  ) </dev/null >"$1.log" 2>&1
  # shellcheck disable=SC2181 # Inside a condition, the stage would go on after a command of its own has failed.
  (($? == 0)) && outcome=passed && touch "$1.passed"
  echo "${1##*/} $outcome in $((SECONDS - start)) s"
}
