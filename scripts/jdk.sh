# Finds the JDK, by reading `release` files: asking each java for its version would cost more than a whole command.

JDK_WANTED=25

# Sets jdk_major to the version of the JDK in a folder, or to 0 if there is none.
read_jdk_major() {
    local line
    jdk_major=0
    [[ -x $1/bin/javac && -r $1/release ]] || return 0
    while read -r line; do
        if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then jdk_major=${BASH_REMATCH[1]}; fi
    done <"$1/release"
}

# Exports JAVA_HOME: the first JDK of the wanted version, or else the newest later one.
find_jdk() {
    local home on_path='' newest='' newest_major=$JDK_WANTED
    if has javac; then on_path=$(readlink -f "$(command -v javac)" 2>/dev/null || true); fi
    for home in "${JAVA_HOME:-}" /usr/lib/jvm/temurin-$JDK_WANTED* "${on_path%/bin/javac}" \
        /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* /usr/local/*jdk* \
        ~/.sdkman/candidates/java/* ~/.jdks/* ~/.asdf/installs/java/* ~/.local/share/mise/installs/java/* \
        {~,}/Library/Java/JavaVirtualMachines/*/Contents/Home \
        {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
        read_jdk_major "$home"
        if ((jdk_major == JDK_WANTED)); then
            export JAVA_HOME=$home
            return
        elif ((jdk_major > newest_major)); then
            newest=$home
            newest_major=$jdk_major
        fi
    done
    [[ -n $newest ]] ||
        fail "Found no JDK $JDK_WANTED or later. Install one (https://adoptium.net), or point JAVA_HOME at it."
    export JAVA_HOME=$newest
}
