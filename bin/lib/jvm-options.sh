# Sourced by bin/holdfast. Every JVM option is chosen here: "holdfast local" starts its nodes through the launcher too.

small_machine_core_count=4

# Fewer cores are a trial's, whose nodes share them and so run no warm-up.
min_matcher_core_count=4

# By default the JIT leaves out the branches that it has not seen taken, and a failover takes many for the first time.
# Each would throw the compiled order path away at the worst moment. See journal/decisions/failover.md.
compile_all_branches=(-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0)

count_cores() {
  nproc 2>/dev/null || getconf _NPROCESSORS_ONLN
}

select_smaller_size() {
  printf '%s\n' "$@" | tr kmg KMG | numfmt --from=iec | sort -n | head -1
}

add_node_options() {
  # State and buffers are off the heap, so the heap stays at its small initial size unless a burst needs more.
  # TLS allocates for each record, and so fills the heap up to its soft maximum.
  local heap_size=$1 soft_max_heap_size=$2 max_heap_size=$3
  # The JVM does not start if the other two sizes exceed an operator's maximum.
  if [[ " ${HOLDFAST_JAVA_OPTS:-}" =~ .*\ -Xmx([0-9]+[kKmMgG]?) ]]; then
    local limit=${BASH_REMATCH[1]}
    heap_size=$(select_smaller_size "$heap_size" "$limit")
    soft_max_heap_size=$(select_smaller_size "$soft_max_heap_size" "$limit")
  fi
  jvm_options+=(
    -XX:+UseZGC "-Xms$heap_size" "-XX:SoftMaxHeapSize=$soft_max_heap_size" "-Xmx$max_heap_size" -XX:+AlwaysPreTouch
    -XX:MaxDirectMemorySize=1024g -XX:+UseTransparentHugePages -XX:+ExitOnOutOfMemoryError
    # Only allocation may start a collection. By default compiling does too, and a new leader compiles much.
    -XX:-ZProactive -XX:-UseCodeCacheFlushing -XX:MetaspaceSize=256m
    # The selector boxes each ready file descriptor.
    -XX:AutoBoxCacheMax=65536
    "${compile_all_branches[@]}"
  )
  if (($(count_cores) <= small_machine_core_count)); then
    jvm_options+=(-XX:ConcGCThreads=1 -XX:CICompilerCount=2)
  else
    jvm_options+=(-XX:ConcGCThreads=2 -XX:ParallelGCThreads=2 -XX:CICompilerCount=3)
  fi
}

# A node runs the packages $@ of io.holdfast only in its warm-up, where they would take most of the compiler's time and memory.
# With this limit the optimizing compiler gives up at once, and they stay in the first tier. See journal/decisions/warm-up.md.
skip_optimization() {
  jvm_options+=(-XX:CompileCommand=quiet)
  local package_name
  for package_name in jdk.internal.classfile "${@/#/io.holdfast.}"; do
    jvm_options+=("-XX:CompileCommand=MaxNodeLimit,$package_name.*::*,1")
  done
}

# The operator's own setting wins, but not that of the command that has started this node.
set_malloc_options() {
  if [[ ${GLIBC_TUNABLES:-} == "${HOLDFAST_DEFAULT_TUNABLES:-}" ]]; then
    export GLIBC_TUNABLES=$1 HOLDFAST_DEFAULT_TUNABLES=$1
  fi
}

# The JVM option covers only the heap and code; this asks for huge pages for off-heap memory too.
use_huge_pages() {
  set_malloc_options glibc.malloc.hugetlb=1
}

# Linux stalls a threaded process for 10 to 30 ms each time that its file descriptor table doubles. Using a high
# descriptor once grows the table of this shell, which the JVM inherits. See journal/decisions/session-isolation.md.
reserve_file_descriptors() {
  { ulimit -Sn hard && true 8191</dev/null; } 2>/dev/null || true
}

# Java tells an errno only by its text, which the C library would translate. The character set stays as it is.
use_english_error_texts() {
  [[ -z ${LC_ALL:-} ]] || export LC_CTYPE=$LC_ALL
  unset LC_ALL LANGUAGE
  export LC_MESSAGES=C
}

# Sets jvm_options for the command $1, whose arguments follow.
select_jvm_options() {
  # The performance counters live in a mapped file, whose write-back can stall a safepoint.
  jvm_options=(
    --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED --enable-native-access=ALL-UNNAMED -XX:-UsePerfData
    -Xlog:disable "-Xlog:all=warning,cds*=off,aot*=off,pagesize=off:stderr"
  )
  case $1 in
    matcher)
      # While the heap grows, every thread that allocates waits for one lock, so the warm-up must fit in the initial size.
      # See journal/bugs/bug-201-rolling-restart-notices.md.
      add_node_options "$(($(count_cores) < min_matcher_core_count ? 256 : 512))m" 384m 2g
      skip_optimization platform.simulation loadgen gateway fix
      use_huge_pages
      ;;
    learner)
      # The heap holds the feed's replay buffer, its subscribers' backlogs, and about 100 bytes for each resting order.
      # It grows with them, and the maximum is only reserved address space.
      add_node_options 256m 1g 16g
      skip_optimization platform.simulation loadgen gateway
      use_huge_pages
      reserve_file_descriptors
      ;;
    gateway)
      # Growing the heap stalls the allocating thread for 20 to 300 ms, so neither garbage nor an outage's queues may
      # make it grow. Below 1 GiB, ZGC's medium pages are 16 MiB instead of 32. See journal/decisions/response-deadline.md.
      add_node_options 288m 192m 1000m
      skip_optimization platform.simulation loadgen matcher engine consensus
      # Less inlining halves the compiler's time and memory. See journal/decisions/warm-up.md.
      jvm_options+=(-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000)
      # The C library would keep about 70 MB that the compiler has freed.
      jvm_options+=(-XX:TrimNativeHeapInterval=15000)
      set_malloc_options glibc.malloc.mmap_threshold=131072:glibc.malloc.arena_max=2
      reserve_file_descriptors
      ;;
    load | check | demo | bench | chaos)
      # Above 32 GiB, ZGC needs more memory mappings than Linux allows by default.
      jvm_options+=(-XX:+UseZGC -XX:MaxRAMPercentage=50 -XX:ErgoHeapSizeLimit=32g -XX:MaxDirectMemorySize=1024g)
      jvm_options+=("${compile_all_branches[@]}" -XX:AutoBoxCacheMax=65536)
      # The brokers' record is gigabytes, in which cancels look their orders up at random.
      use_huge_pages
      # Otherwise the garbage of TLS lands on gigabytes of new pages, at a page fault each. See journal/measurements/tls.md.
      [[ " $* " != *" --tls "* ]] || jvm_options+=(-XX:ZCollectionIntervalMinor=1)
      ;;
    export | audit | backup | verify-backup | restore | promote-standby | watch) jvm_options+=(-XX:+UseSerialGC) ;;
    *) jvm_options+=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1) ;;
  esac
  # The last value of an option wins.
  local override_options
  read -ra override_options <<<"${HOLDFAST_JAVA_OPTS:-}"
  if [[ ${HOLDFAST_JAVA_OPTS:-} =~ -XX:\+Use[A-Za-z0-9]+GC ]]; then
    jvm_options+=(-XX:-UseZGC -XX:-UseSerialGC)
  fi
  jvm_options+=(${override_options[@]+"${override_options[@]}"})
}
