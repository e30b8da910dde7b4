#include "recording/sigmf.h"

#include "gnss/signal.h"
#include "recording/json_fields.h"

namespace canopy::recording {
namespace {

namespace fs = std::filesystem;

// A later capture whose time is further off than this follows a break in the stream.
constexpr double kBreakS = 0.5e-3;

std::uint64_t count_at(const Json& object, const char* key, double otherwise = 0) {
  const double count = number_at(object, key).value_or(otherwise);
  if (!(count >= 0 && count <= 1e15) || count != std::floor(count)) {
    throw InputError(fmt::format("{} is {}, which is no count", key, count));
  }
  return static_cast<std::uint64_t>(count);
}

// The samples can be read without their time and place, and options can give both.
template <typename Read>
auto unless_wrong(Read read, const Warn& warn) -> decltype(read()) {
  try {
    return read();
  } catch (const InputError& error) {
    warn(fmt::format("{}. It is not used", error.what()));
    return std::nullopt;
  }
}

// A clock that was never set still shows how far apart two captures are.
std::optional<gnss::GpsTime> clock_of(const Json& capture) {
  return time_at(capture, "core:datetime", gnss::parse_any_utc);
}

// Sample indices are absolute, and the data file starts at core:offset. Some writers count from the file's
// start all the same, which shows in a first capture that lies before it.
std::uint64_t first_index(const Json& root) {
  const std::uint64_t offset = count_at(member(root, "global"), "core:offset");
  const std::span<const Json> captures = list_at(root, "captures");
  return !captures.empty() && count_at(captures.front(), "core:sample_start") < offset ? 0 : offset;
}

// A GeoJSON point: longitude, latitude and perhaps height.
std::optional<gnss::Geodetic> place_of(const Json& object) {
  std::span<const Json> point = list_at(member(object, "core:geolocation"), "coordinates");
  if (point.size() == 3 && point[2].is_null()) point = point.first(2);
  if (point.empty()) return std::nullopt;
  if (point.size() < 2 || !std::ranges::all_of(point, &Json::is_number) ||
      std::abs(point[1].get<double>()) > 90) {
    throw InputError("core:geolocation must hold a longitude, a latitude and perhaps a height");
  }
  return gnss::Geodetic{point[1], point[0], point.size() > 2 ? point[2].get<double>() : 0};
}

bool continues(const Json& first, const Json& capture, double rate_hz) {
  const auto start = [](const Json& of) { return static_cast<double>(count_at(of, "core:sample_start")); };
  const auto dropped = [&](const Json& of) {
    return number_at(of, "core:global_index").value_or(start(of)) - start(of);
  };
  const std::optional<double> frequency_hz = number_at(capture, "core:frequency");
  const std::optional<gnss::GpsTime> resumed = clock_of(capture);
  const std::optional<gnss::GpsTime> began = resumed ? clock_of(first) : std::nullopt;
  return count_at(capture, "core:header_bytes") == 0 && dropped(capture) == dropped(first) &&
         (!frequency_hz || frequency_hz == number_at(first, "core:frequency").value_or(gnss::kCarrierHz)) &&
         (!began || !resumed ||
          std::abs(*resumed - *began - (start(capture) - start(first)) / rate_hz) < kBreakS);
}

std::uint64_t bytes_of(std::uint64_t samples, const Description& description) {
  return samples * description.format.type.bits_per_sample() / 8;
}

void read_captures(const Json& root, Description& description, const Warn& warn) {
  const std::span<const Json> captures = list_at(root, "captures");
  if (captures.empty()) return;
  const Json& first = captures.front();
  const std::uint64_t first_sample = count_at(first, "core:sample_start");
  description.first_byte =
      count_at(first, "core:header_bytes") + bytes_of(first_sample - first_index(root), description);
  description.format.if_hz = gnss::kCarrierHz - number_at(first, "core:frequency").value_or(gnss::kCarrierHz);
  description.start = unless_wrong([&] { return time_at(first, "core:datetime"); }, warn);
  if (const auto place = unless_wrong([&] { return place_of(first); }, warn)) description.position = place;
  for (const Json& capture : captures.subspan(1)) {
    if (continues(first, capture, description.format.rate_hz)) continue;
    const std::uint64_t end_sample = std::max(count_at(capture, "core:sample_start"), first_sample);
    description.most_bytes = bytes_of(end_sample - first_sample, description);
    warn(fmt::format("the stream breaks or is retuned at sample {}: only what comes before is read",
                     end_sample));
    return;
  }
}

// The captures and annotations tell how many samples there should be at least.
void check_length(const Json& root, Description& description, const Warn& warn) {
  std::error_code error;
  const std::uint64_t size = fs::file_size(description.data, error);
  if (error) return;
  const std::uint64_t trailer = count_at(member(root, "global"), "core:trailing_bytes");
  const std::uint64_t held = size - std::min(size, description.first_byte + trailer);
  if (trailer > 0) description.most_bytes = std::min(description.most_bytes, held);

  std::uint64_t described = 0;
  for (const char* key : {"captures", "annotations"}) {
    for (const Json& part : list_at(root, key)) {
      described =
          std::max(described, count_at(part, "core:sample_start") + count_at(part, "core:sample_count"));
    }
  }
  described -= std::min(described, first_index(root));
  if (bytes_of(described, description) > size) {
    warn(fmt::format("it describes {} samples, but {} is cut off after {} bytes", described,
                     description.data.filename().string(), size));
  }
}

Description read_root(const Json& root, const fs::path& path, const FormatOptions& options,
                      const Warn& warn) {
  const Json& global = member(root, "global");
  const std::optional<std::string> type =
      options.type.empty() ? text_at(global, "core:datatype") : options.type;
  if (!type) throw InputError("not SigMF metadata: it has no \"global\" object with a core:datatype");
  if (const std::uint64_t channels = count_at(global, "core:num_channels", 1); channels != 1) {
    throw InputError(fmt::format("holds {} channels, and only one can be read", channels));
  }
  Description description;
  const std::optional<std::string> dataset = text_at(global, "core:dataset");
  description.data =
      dataset ? path.parent_path() / fs::path(*dataset).filename() : sigmf_sibling(path, "data");
  description.format.type = parse_sample_type(*type);
  description.format.rate_hz =
      options.rate_hz ? *options.rate_hz : number_at(global, "core:sample_rate").value_or(0);
  description.position = unless_wrong([&] { return place_of(global); }, warn);
  read_captures(root, description, warn);
  check_length(root, description, warn);
  return description;
}

}  // namespace

fs::path sigmf_sibling(const fs::path& path, std::string_view kind) {
  std::string extension = ".sigmf-" + std::string(kind);
  if (path.extension().string().starts_with(".SIGMF")) {
    for (char& letter : extension) letter = static_cast<char>(std::toupper(letter));
  }
  return fs::path(path).replace_extension(extension);
}

Description parse_sigmf(std::string_view text, const fs::path& path, const FormatOptions& options,
                        const Warn& warn) {
  const auto named = [&](std::string_view cause) { return fmt::format("{}: {}", path.string(), cause); };
  try {
    return read_root(parse_json(text), path, options, [&](const std::string& cause) { warn(named(cause)); });
  } catch (const InputError& error) {
    throw InputError(named(error.what()));
  }
}

}  // namespace canopy::recording
