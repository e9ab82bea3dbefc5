#pragma once

namespace vdarray {

// Follows each frequent call of ISA-L, which returns without VZEROUPPER. On recent Intel CPUs, the next SSE instruction
// and the next AVX instruction then cost about 120 ns each. See journal/vector-state-transitions.md.
inline void clear_upper_vector_state() {
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx"))
        asm volatile("vzeroupper" ::
                         : "memory", "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8", "xmm9",
                           "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15");
#endif
}

}  // namespace vdarray
