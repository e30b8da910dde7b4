#include "standalone/iio.h"

#include <fmt/core.h>

#include <set>
#include <sstream>

#include "os/file.h"

namespace canopy::standalone {
namespace {

namespace fs = std::filesystem;

// In the order of RawReading::Sensor.
constexpr std::array kTypes{"accel", "anglvel", "magn"};
constexpr double kLeastRateHz = 25;
constexpr double kUtPerGauss = 100;
constexpr double kPaPerKpa = 1000;

// A mount matrix has commas within its rows, and semicolons between them.
std::vector<double> numbers_in(const fs::path& file, std::size_t count) {
  std::string text = os::read_file(file, 4096);
  std::ranges::replace_if(
      text, [](char letter) { return letter == ',' || letter == ';'; }, ' ');
  std::istringstream in(text);
  std::vector<double> numbers;
  for (double number = 0; in >> number;) numbers.push_back(number);
  if (numbers.size() != count)
    throw InputError(fmt::format("{} should hold {} numbers", file.string(), count));
  return numbers;
}

// The first of these attributes that the device has. The kernel states each for one channel or for several.
std::optional<std::vector<double>> attribute(const fs::path& device, std::initializer_list<std::string> names,
                                             std::size_t count) {
  for (const std::string& name : names) {
    if (fs::exists(device / name)) return numbers_in(device / name, count);
  }
  return std::nullopt;
}

}  // namespace

IioSensors::Channel IioSensors::Channel::find(const fs::path& device, const std::string& type,
                                              const std::string& axis) {
  const std::string shared = "in_" + type;
  const std::string own = shared + axis;
  if (fs::exists(device / (own + "_input"))) return {device / (own + "_input")};
  if (!fs::exists(device / (own + "_raw"))) return {};
  const auto value = [&](const char* name, double otherwise) {
    return attribute(device, {own + name, shared + name}, 1).value_or(std::vector{otherwise}).front();
  };
  return {device / (own + "_raw"), value("_offset", 0), value("_scale", 1)};
}

double IioSensors::Channel::read() const { return (numbers_in(file, 1).front() + offset) * scale; }

IioSensors::IioSensors(const fs::path& devices) {
  std::error_code error;
  const std::set<fs::path> sorted(fs::directory_iterator(devices, error), {});
  if (error) throw InputError(fmt::format("{}: {}", devices.string(), error.message()));
  for (const fs::path& device : sorted) {
    if (!has_barometer()) pressure_ = Channel::find(device, "pressure", "");
    for (std::size_t kind = 0; kind < kTypes.size(); ++kind) {
      const std::string type = kTypes.at(kind);
      Triad found{{Channel::find(device, type, "_x"), Channel::find(device, type, "_y"),
                   Channel::find(device, type, "_z")}};
      const bool lacks_axis = std::ranges::any_of(found.axes, &fs::path::empty, &Channel::file);
      if (lacks_axis || has(static_cast<reckoning::RawReading::Sensor>(kind))) continue;
      if (const auto rows =
              attribute(device, {"in_" + type + "_mount_matrix", "in_mount_matrix", "mount_matrix"}, 9))
        found.mount = Mat3(rows->data()).transpose();
      // A slower sensor's one value, read again and again, would pass for a calm that it has not felt.
      const auto rate_hz = attribute(device, {"in_" + type + "_sampling_frequency", "sampling_frequency"}, 1);
      if (type != "magn" && rate_hz && rate_hz->front() < kLeastRateHz) {
        throw InputError(fmt::format("{} samples `{}` at {} Hz. Set its sampling_frequency to {} or more",
                                     device.string(), type, rate_hz->front(), kLeastRateHz));
      }
      triads_.at(kind) = std::move(found);
    }
  }
}

Vec3 IioSensors::read(reckoning::RawReading::Sensor sensor) const {
  const auto& [axes, mount] = triad(sensor);
  const double unit = sensor == reckoning::RawReading::Sensor::kMagnetometer ? kUtPerGauss : 1;
  return mount * Vec3(axes[0].read(), axes[1].read(), axes[2].read()) * unit;
}

double IioSensors::read_pressure_pa() const { return pressure_.read() * kPaPerKpa; }

}  // namespace canopy::standalone
