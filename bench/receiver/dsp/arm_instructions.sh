#!/usr/bin/env bash
# Counts the instructions of the correlator's vector kernels in one epoch under qemu, in millions. It measures no time.
# Usage: arm_instructions.sh DSP_BENCH [PROCESSOR...], with a dsp_bench that was built in build-arm.
set -euo pipefail
bench=$(realpath "$1")
shift
(($#)) || set -- cortex-a53 cortex-a76
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

# Debian has no header for qemu's plugins.
c++ -O2 -shared -fPIC -o "$scratch/count.so" -x c++ - <<'PLUGIN'
#include <cstdint>
#include <cstdio>
#include <map>
#include <string>

struct Block {
  std::uint64_t* total;
  std::size_t size;
};
static auto& totals = *new std::map<std::string, std::uint64_t>;

extern "C" {
void qemu_plugin_register_vcpu_tb_trans_cb(std::uint64_t, void (*)(std::uint64_t, void*));
void qemu_plugin_register_vcpu_tb_exec_cb(void*, void (*)(unsigned, Block*), int, Block*);
void qemu_plugin_register_atexit_cb(std::uint64_t, void (*)(std::uint64_t, void*), void*);
std::size_t qemu_plugin_tb_n_insns(void*);
void* qemu_plugin_tb_get_insn(void*, std::size_t);
const char* qemu_plugin_insn_symbol(void*);

int qemu_plugin_version = 1;

int qemu_plugin_install(std::uint64_t id, const void*, int, char**) {
  qemu_plugin_register_vcpu_tb_trans_cb(id, [](std::uint64_t, void* code) {
    const char* symbol = qemu_plugin_insn_symbol(qemu_plugin_tb_get_insn(code, 0));
    if (symbol == nullptr || std::string(symbol).find("N_NEON") == std::string::npos) return;
    qemu_plugin_register_vcpu_tb_exec_cb(code, [](unsigned, Block* block) { *block->total += block->size; }, 0,
                                         new Block{&totals[symbol], qemu_plugin_tb_n_insns(code)});
  });
  qemu_plugin_register_atexit_cb(id, [](std::uint64_t, void*) {
    for (const auto& [symbol, total] : totals) std::fprintf(stderr, "count %lu %s\n", total, symbol.c_str());
  }, nullptr);
  return 0;
}
}
PLUGIN

for processor; do
  echo "$processor:"
  qemu-aarch64 -cpu "$processor" -L "${bench%/bin/*}/sysroot" -plugin "$scratch/count.so" "$bench" \
    --benchmark_filter=epoch/three/0 --benchmark_min_time=0 2>&1 | c++filt | awk '
    $1 == "count" && match($0, /N_NEON::[a-z_]+/) { by_kernel[substr($0, RSTART + 8, RLENGTH - 8)] += $2; all += $2 }
    END {
      for (kernel in by_kernel) if (by_kernel[kernel] > all / 100) printf "%8.1f %s\n", by_kernel[kernel] / 1e6, kernel
      printf "%8.1f in all\n", all / 1e6
    }' | sort -n
done
