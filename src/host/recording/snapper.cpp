#include "recording/snapper.h"

#include <sodium.h>

#include "recording/json_fields.h"

namespace canopy::recording {
namespace {

constexpr std::size_t kSnapshotBytes = 6138;

SnapperSnapshot read_snapshot(const Json& entry) {
  const std::optional<gnss::GpsTime> time = time_at(entry, "timestamp");
  const std::optional<std::string> data = text_at(entry, "data");
  if (!time || !data) throw InputError("it needs a timestamp and data");
  Bytes bytes(data->size() + 1);
  std::size_t size = 0;
  if (sodium_base642bin(bytes.data(), bytes.size(), data->data(), data->size(), "\r\n", &size, nullptr,
                        sodium_base64_VARIANT_ORIGINAL) != 0) {
    throw InputError("its data is not base64, or is cut off");
  }
  if (size < kSnapshotBytes)
    throw InputError(fmt::format("its data is cut off: {} bytes of {}", size, kSnapshotBytes));
  return {*time, Bytes(bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(size))};
}

}  // namespace

Format snapper_format() { return {parse_sample_type("ri1_le"), 4.092e6, 4.092e6, false}; }

std::vector<SnapperSnapshot> parse_snapper(std::string_view text, const std::filesystem::path& path) {
  std::vector<SnapperSnapshot> snapshots;
  std::string place;
  try {
    const Json root = parse_json(text);
    for (const Json& entry : list_at(root, "snapshots")) {
      place = fmt::format("snapshot {}: ", snapshots.size() + 1);
      snapshots.push_back(read_snapshot(entry));
    }
    if (snapshots.empty()) throw InputError("not a SnapperGPS file: it lists no \"snapshots\"");
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}{}", path.string(), place, error.what()));
  }
  return snapshots;
}

}  // namespace canopy::recording
