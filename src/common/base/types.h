// The few types that every module shares.
#pragma once

#include <Eigen/Core>
#include <cstdint>
#include <numbers>
#include <span>
#include <stdexcept>
#include <vector>

namespace canopy {

// Written in decimal in outputs, grid ids and file names. Zero is no device.
using DeviceId = std::uint32_t;

// Nanoseconds counted on one device's own oscillator, from an arbitrary origin. Never negative.
using LocalNs = std::int64_t;

// The window of GPS seconds [n, n+1).
using Epoch = std::int64_t;

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;
using Vec2 = Eigen::Vector2d;
using Vec3 = Eigen::Vector3d;
using Mat2 = Eigen::Matrix2d;
using Mat3 = Eigen::Matrix3d;

inline constexpr double kPi = std::numbers::pi;
inline constexpr double kRadPerDeg = kPi / 180;
inline constexpr double kLightSpeed = 299792458.0;
inline constexpr LocalNs kNsPerMs = 1'000'000;
inline constexpr LocalNs kNsPerSecond = 1'000'000'000;

constexpr double square(double x) { return x * x; }

// A fault in what the user supplied. The message names the cause, and programs print it as it is.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace canopy
