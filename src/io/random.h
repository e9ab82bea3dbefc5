#pragma once

#include <cmath>

#include "common/types.h"

namespace vdarray {

// The source of ids, nonces and jitter: the system's generator in production, and a seeded one in simulation.
class Random {
public:
    virtual ~Random() = default;
    virtual uint64_t generate_uint64() = 0;

    uint64_t generate_below(uint64_t limit) { return generate_uint64() % limit; }
    double generate_fraction() { return std::ldexp(static_cast<double>(generate_uint64() >> 11), -53); }
    double generate_exponential(double mean) { return -mean * std::log1p(-generate_fraction()); }
    uint64_t generate_id() { return generate_uint64() | 1; }  // Never 0.
};

// SplitMix64. Not for secrets.
class SeededRandom final : public Random {
public:
    explicit SeededRandom(uint64_t seed) : state_(seed) {}

    uint64_t generate_uint64() override {
        uint64_t value = state_ += 0x9e3779b97f4a7c15;
        value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
        value = (value ^ value >> 27) * 0x94d049bb133111eb;
        return value ^ value >> 31;
    }

private:
    uint64_t state_;
};

}  // namespace vdarray
