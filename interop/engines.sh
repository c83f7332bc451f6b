# shellcheck shell=bash
# Shared by the launchers of Spark and Flink, which need JDK 17 and their own jars.

# shellcheck source=bin/common.sh
source "${BASH_SOURCE[0]%/*}/../bin/common.sh"

java17() {
  local home
  for home in "${JAVA17_HOME:-}" /usr/lib/jvm/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if [[ -x $home/bin/javac ]] && grep -qs 'JAVA_VERSION="17' "$home/release"; then
      echo "$home/bin/java"
      return
    fi
  done
  provide jdk17 openjdk=17 "Install a JDK 17 and set JAVA17_HOME to it"
  echo "$tools/jdk17/lib/jvm/bin/java"
}

# fetch_jars POM LIST: writes the class path to LIST, unless it is up to date.
fetch_jars() {
  [[ $2 -nt $1 ]] && return
  use_java java
  maven --quiet --file "$1" dependency:build-classpath -Dmdep.outputFile="$2" >&2 </dev/null
  touch "$2"
}

# run_engine NAME HEAP PROGRAM ARGUMENT...: runs a source file of interop/NAME with the jars that its pom.xml lists.
# With the argument --install it only fetches what that needs.
run_engine() {
  local folder=$root/interop/$1 classpath=$tools/$1.classpath opens=() package java
  locked "$1" fetch_jars "$folder/pom.xml" "$classpath"
  for package in java.lang java.lang.invoke java.net java.nio java.util java.util.concurrent sun.nio.ch sun.util.calendar; do
    opens+=("--add-opens=java.base/$package=ALL-UNNAMED")
  done
  java=$(java17)
  [[ ${4:-} != --install ]] || exit 0
  exec "$java" -Xmx"$2" "${opens[@]}" -Dlog4j2.configurationFile="$root/interop/spark/log4j2.properties" \
    -cp "${ENGINE_CLASSPATH:-$(<"$classpath")}" "$folder/$3" "${@:4}"
}
